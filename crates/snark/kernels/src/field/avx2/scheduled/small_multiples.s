# Written by examples/schedule. Do not edit.
vmovapd ymm15, [rsi-128]
vmovapd ymm14, [rcx+800]
vmovapd ymm13, [rcx-128]
vmovapd ymm12, ymm13
vfmadd231pd ymm12, ymm15, ymm14
vmovapd ymm11, [rsi-64]
vmovapd ymm10, [rcx+160]
vmovapd ymm9, ymm12
vfmadd231pd ymm9, ymm11, ymm10
vsubpd ymm8, ymm9, ymm12
vmovapd ymm7, [rcx+832]
vmovapd ymm6, ymm13
vfmadd231pd ymm6, ymm15, ymm7
vmovapd ymm5, [rcx-64]
vsubpd ymm4, ymm6, ymm5
vfmsub231pd ymm4, ymm15, ymm7
vfmadd231pd ymm4, ymm9, [rcx+64]
vmovapd ymm9, [rcx+768]
vmovapd ymm3, ymm13
vfmadd231pd ymm3, ymm15, ymm9
vsubpd ymm12, ymm12, ymm5
vmovapd ymm2, [rcx+128]
vfmadd213pd ymm2, ymm11, ymm3
vfmsub231pd ymm12, ymm15, ymm14
vfmadd231pd ymm12, ymm2, [rcx+64]
vfmsub231pd ymm8, ymm11, ymm10
vsubpd ymm2, ymm2, ymm3
vaddpd ymm8, ymm8, ymm12
vsubpd ymm3, ymm3, ymm13
vmovapd ymm12, [rsi-96]
vfmadd231pd ymm13, ymm12, ymm14
vfmsub231pd ymm3, ymm15, ymm9
vmovapd ymm1, [rcx+192]
vmovapd ymm0, ymm6
vfmadd231pd ymm0, ymm11, ymm1
vsubpd ymm6, ymm0, ymm6
vfmsub231pd ymm6, ymm11, ymm1
vaddpd ymm6, ymm6, ymm4
vsubpd ymm4, ymm13, ymm5
vfmadd132pd ymm10, ymm13, [rsi-32]
vsubpd ymm13, ymm10, ymm13
vfmsub231pd ymm4, ymm12, ymm14
vmovapd ymm14, [rcx-128]
vfmadd231pd ymm14, ymm12, ymm7
vmovapd [rax-128], ymm8
vsubpd ymm8, ymm14, ymm5
vfmsub231pd ymm8, ymm12, ymm7
vmovapd [rdi+0], ymm6
vmovapd ymm7, [rcx-128]
vfmadd132pd ymm15, ymm7, [rcx+864]
vfmsub231pd ymm2, ymm11, [rcx+128]
vfmadd213pd ymm9, ymm12, ymm7
vmovapd ymm6, [rcx+64]
vfmadd231pd ymm8, ymm10, ymm6
vaddpd ymm2, ymm2, ymm3
vmovapd ymm10, [rsi-32]
vmovapd ymm3, ymm14
vfmadd231pd ymm3, ymm10, ymm1
vsubpd ymm14, ymm3, ymm14
vfmsub231pd ymm14, ymm10, ymm1
vmovapd ymm1, [rcx+128]
vfmadd213pd ymm1, ymm10, ymm9
vfmadd231pd ymm4, ymm1, ymm6
vfmsub231pd ymm13, ymm10, [rcx+160]
vaddpd ymm13, ymm13, ymm4
vsubpd ymm4, ymm9, ymm7
vsubpd ymm1, ymm1, ymm9
vsubpd ymm9, ymm15, ymm5
vaddpd ymm14, ymm14, ymm8
vmovapd ymm8, [rcx+864]
vfmsub231pd ymm9, ymm8, [rsi-128]
vfmsub231pd ymm1, ymm10, [rcx+128]
vmovapd [rdi+32], ymm14
vfmsub231pd ymm4, ymm12, [rcx+768]
vfmadd231pd ymm9, ymm0, ymm6
vmovapd ymm14, [rcx+896]
vmovapd ymm6, ymm7
vfmadd231pd ymm6, ymm12, ymm14
vaddpd ymm1, ymm1, ymm4
vsubpd ymm4, ymm6, ymm5
vfmadd132pd ymm10, ymm6, [rcx+256]
vfmsub231pd ymm4, ymm12, ymm14
vfmadd213pd ymm8, ymm12, ymm7
vsubpd ymm0, ymm8, ymm5
vfmadd132pd ymm11, ymm15, [rcx+224]
vfmadd231pd ymm7, ymm14, [rsi-128]
vsubpd ymm5, ymm7, ymm5
vsubpd ymm15, ymm11, ymm15
vfmsub231pd ymm0, ymm12, [rcx+864]
vfmsub231pd ymm5, ymm14, [rsi-128]
vsubpd ymm6, ymm10, ymm6
vmovapd ymm14, [rcx+64]
vfmadd231pd ymm5, ymm11, ymm14
vmovapd [rdi-128], ymm2
vmovapd ymm12, [rsi-64]
vmovapd ymm11, [rcx+224]
vfmsub231pd ymm15, ymm12, ymm11
vmovapd ymm2, [rcx+256]
vfmadd213pd ymm12, ymm2, ymm7
vsubpd ymm7, ymm12, ymm7
vfmsub231pd ymm7, ymm2, [rsi-64]
vaddpd ymm7, ymm7, ymm5
vmovapd ymm5, [rsi-32]
vfmadd213pd ymm11, ymm5, ymm8
vmovapd [rdi-96], ymm1
vfmsub213pd ymm12, ymm14, [rcx-96]
vfmadd231pd ymm4, ymm11, ymm14
vsubpd ymm11, ymm11, ymm8
vfmsub231pd ymm11, ymm5, [rcx+224]
vmovapd ymm8, [rax-128]
vmovapd [rdi-64], ymm8
vmovapd [rdi+128], ymm7
vfmsub231pd ymm6, ymm5, ymm2
vaddpd ymm15, ymm15, ymm9
vfmsub213pd ymm10, ymm14, [rcx-96]
vmovapd [rdi+224], ymm10
vfmadd231pd ymm0, ymm3, ymm14
vaddpd ymm6, ymm6, ymm4
vmovapd [rdi+160], ymm6
vaddpd ymm11, ymm11, ymm0
vmovapd [rdi-32], ymm13
vmovapd [rdi+64], ymm15
vmovapd [rdi+192], ymm12
vmovapd [rdi+96], ymm11
