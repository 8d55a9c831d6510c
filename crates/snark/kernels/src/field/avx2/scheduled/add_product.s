# Written by examples/schedule. Do not edit.
vmovapd ymm15, [rcx-32]
vaddpd ymm14, ymm15, [rdi-32]
vmovapd ymm13, [rsi-96]
vmovapd ymm12, [rdx-32]
vfmadd231pd ymm14, ymm13, ymm12
vsubpd ymm11, ymm14, ymm15
vmovapd ymm10, [rsi-32]
vmovapd ymm9, [rdx-96]
vmovapd ymm8, ymm14
vfmadd231pd ymm8, ymm10, ymm9
vfmsub231pd ymm11, ymm13, ymm12
vaddpd ymm7, ymm15, [rdi+64]
vaddpd ymm11, ymm11, [rdi-32]
vaddpd ymm6, ymm15, [rdi-96]
vaddpd ymm5, ymm15, [rdi+128]
vaddpd ymm4, ymm15, [rdi+96]
vsubpd ymm14, ymm8, ymm14
vfmsub231pd ymm14, ymm10, ymm9
vmovapd ymm3, [rsi-128]
vmovapd ymm2, [rdx+64]
vfmadd231pd ymm7, ymm3, ymm2
vmovapd ymm1, [rsi-64]
vmovapd ymm0, [rdx+0]
vmovapd ymm12, ymm7
vfmadd231pd ymm12, ymm1, ymm0
vaddpd ymm14, ymm14, ymm11
vsubpd ymm11, ymm7, ymm15
vfmsub231pd ymm11, ymm3, ymm2
vaddpd ymm11, ymm11, [rdi+64]
vsubpd ymm7, ymm12, ymm7
vfmadd231pd ymm6, ymm13, ymm9
vfmsub231pd ymm7, ymm1, ymm0
vaddpd ymm7, ymm7, ymm11
vsubpd ymm11, ymm6, ymm15
vmovapd [rax-128], ymm14
vmovapd ymm14, [rcx+64]
vmovapd ymm10, [rcx+0]
vfmsub213pd ymm8, ymm14, ymm10
vfmsub231pd ymm11, ymm13, ymm9
vaddpd ymm9, ymm15, [rdi+0]
vfmsub231pd ymm10, ymm6, ymm14
vfmadd231pd ymm4, ymm13, [rdx+96]
vmovapd ymm6, [rdx+128]
vfmadd231pd ymm5, ymm3, ymm6
vmovapd [rax-96], ymm10
vmovapd ymm10, ymm5
vfmadd231pd ymm10, ymm1, ymm2
vmovapd [rax-64], ymm8
vsubpd ymm8, ymm5, ymm15
vsubpd ymm5, ymm10, ymm5
vfmsub231pd ymm5, ymm1, ymm2
vaddpd ymm2, ymm15, [rdi-64]
vfmsub231pd ymm8, ymm3, ymm6
vfmadd231pd ymm9, ymm3, ymm0
vsubpd ymm6, ymm9, ymm15
vmovapd [rax-32], ymm5
vmovapd ymm5, [rdx-64]
vfmadd231pd ymm2, ymm3, ymm5
vfmsub231pd ymm6, ymm3, ymm0
vaddpd ymm6, ymm6, [rdi+0]
vaddpd ymm11, ymm11, [rdi-96]
vmovapd [rax+0], ymm11
vmovapd ymm11, [rsi+0]
vmovapd ymm13, ymm10
vfmadd231pd ymm13, ymm11, ymm0
vsubpd ymm10, ymm13, ymm10
vfmsub231pd ymm10, ymm11, ymm0
vaddpd ymm0, ymm12, ymm7
vmovapd [rax+32], ymm13
vmovapd ymm13, ymm9
vfmadd231pd ymm13, ymm1, ymm5
vsubpd ymm9, ymm13, ymm9
vfmsub231pd ymm9, ymm1, ymm5
vaddpd ymm9, ymm9, ymm6
vmovapd ymm6, [rdx-128]
vmovapd [rax+64], ymm10
vmovapd ymm10, ymm13
vfmadd231pd ymm10, ymm11, ymm6
vsubpd ymm13, ymm10, ymm13
vfmsub231pd ymm13, ymm11, ymm6
vaddpd ymm13, ymm13, ymm9
vsubpd ymm9, ymm2, ymm15
vfmadd231pd ymm0, ymm11, ymm5
vsubpd ymm12, ymm0, ymm12
vfmsub231pd ymm9, ymm3, ymm5
vaddpd ymm9, ymm9, [rdi-64]
vmovapd ymm3, ymm2
vfmadd231pd ymm3, ymm1, ymm6
vaddpd ymm8, ymm8, [rdi+128]
vsubpd ymm2, ymm3, ymm2
vfmsub231pd ymm2, ymm1, ymm6
vmovapd ymm1, [rcx+0]
vfmsub213pd ymm3, ymm14, ymm1
vfmsub231pd ymm12, ymm11, ymm5
vmovapd ymm11, [rsi-32]
vmovapd ymm5, [rdx+32]
vfmadd213pd ymm5, ymm11, ymm4
vaddpd ymm13, ymm13, ymm3
vsubpd ymm3, ymm4, ymm15
vaddpd ymm2, ymm2, ymm9
vaddpd ymm9, ymm15, [rdi+160]
vmovapd [rdi+0], ymm13
vaddpd ymm12, ymm12, ymm7
vmovapd ymm13, [rsi-96]
vfmadd231pd ymm9, ymm13, [rdx+160]
vfmsub213pd ymm10, ymm14, ymm1
vmovapd ymm7, [rdx+96]
vfmsub231pd ymm3, ymm13, ymm7
vmovapd [rax+96], ymm10
vaddpd ymm10, ymm15, [rdi-128]
vfmadd231pd ymm10, ymm6, [rsi-128]
vsubpd ymm4, ymm5, ymm4
vfmsub231pd ymm4, ymm11, [rdx+32]
vmovapd [rax+128], ymm12
vsubpd ymm12, ymm10, ymm15
vfmsub231pd ymm12, ymm6, [rsi-128]
vfmadd132pd ymm6, ymm0, [rsi+64]
vaddpd ymm3, ymm3, [rdi+96]
vaddpd ymm4, ymm4, ymm3
vfmsub213pd ymm10, ymm14, ymm1
vaddpd ymm2, ymm2, ymm10
vsubpd ymm0, ymm6, ymm0
vfmsub213pd ymm6, ymm14, ymm1
vsubpd ymm10, ymm9, ymm15
vaddpd ymm3, ymm15, [rdi+32]
vfmsub231pd ymm10, ymm13, [rdx+160]
vaddpd ymm10, ymm10, [rdi+160]
vmovapd [rax+160], ymm0
vmovapd ymm0, [rdx+32]
vfmadd231pd ymm3, ymm13, ymm0
vaddpd ymm12, ymm12, [rdi-128]
vfmadd213pd ymm7, ymm11, ymm9
vsubpd ymm9, ymm7, ymm9
vfmsub231pd ymm9, ymm11, [rdx+96]
vaddpd ymm8, ymm8, [rax-32]
vmovapd [rdi-64], ymm2
vaddpd ymm9, ymm9, ymm10
vmovapd [rdi-128], ymm12
vmovapd ymm12, [rsi+32]
vmovapd ymm10, ymm7
vfmadd231pd ymm10, ymm12, ymm0
vaddpd ymm8, ymm8, [rax+64]
vaddpd ymm8, ymm8, ymm6
vaddpd ymm6, ymm5, ymm4
vsubpd ymm2, ymm3, ymm15
vsubpd ymm7, ymm10, ymm7
vfmsub231pd ymm7, ymm12, ymm0
vfmsub231pd ymm2, ymm13, ymm0
vmovapd ymm13, [rdx-32]
vfmadd231pd ymm6, ymm12, ymm13
vaddpd ymm7, ymm7, ymm9
vmovapd ymm9, [rax+0]
vmovapd [rdi-96], ymm9
vaddpd ymm2, ymm2, [rdi+32]
vfmadd213pd ymm11, ymm13, ymm3
vsubpd ymm3, ymm11, ymm3
vmovapd ymm9, [rdx-96]
vmovapd ymm0, ymm11
vfmadd231pd ymm0, ymm12, ymm9
vfmsub213pd ymm10, ymm14, ymm1
vsubpd ymm11, ymm0, ymm11
vsubpd ymm5, ymm6, ymm5
vfmsub231pd ymm5, ymm12, ymm13
vfmsub231pd ymm11, ymm12, ymm9
vmovapd [rax-32], ymm10
vmovapd ymm10, [rsi+96]
vfmadd213pd ymm9, ymm10, ymm6
vfmsub231pd ymm3, ymm13, [rsi-32]
vsubpd ymm6, ymm9, ymm6
vaddpd ymm3, ymm3, ymm2
vaddpd ymm13, ymm15, [rdi+288]
vmovapd ymm2, [rdx+160]
vfmadd231pd ymm13, ymm12, ymm2
vfmsub213pd ymm0, ymm14, ymm1
vfmsub213pd ymm9, ymm14, ymm1
vaddpd ymm7, ymm7, ymm9
vaddpd ymm14, ymm15, ymm7
vaddpd ymm11, ymm11, ymm3
vaddpd ymm9, ymm15, ymm8
vfmsub231pd ymm6, ymm10, [rdx-96]
vmovapd ymm3, [rsi+64]
vfmadd231pd ymm9, ymm3, [rdx-64]
vmovapd [rax+0], ymm7
vsubpd ymm7, ymm9, ymm15
vaddpd ymm15, ymm15, [rdi+224]
vfmsub231pd ymm7, ymm3, [rdx-64]
vfmadd231pd ymm15, ymm2, [rsi-32]
vaddpd ymm5, ymm5, ymm4
vaddpd ymm6, ymm6, ymm5
vsubpd ymm5, ymm13, [rcx-32]
vaddpd ymm6, ymm6, ymm0
vmovapd ymm4, [rdx-128]
vfmsub213pd ymm3, ymm4, [rax+160]
vaddpd ymm7, ymm7, ymm8
vmovapd ymm8, [rsi+128]
vfmadd213pd ymm4, ymm8, ymm9
vmovapd ymm0, [rcx+64]
vmovapd [rax+64], ymm6
vmovapd ymm6, [rax+32]
vfmsub213pd ymm6, ymm0, ymm1
vfmsub231pd ymm5, ymm12, ymm2
vsubpd ymm9, ymm4, ymm9
vfmsub231pd ymm9, ymm8, [rdx-128]
vfmsub231pd ymm1, ymm4, ymm0
vaddpd ymm6, ymm6, ymm1
vmovapd ymm8, [rcx-32]
vsubpd ymm4, ymm15, ymm8
vfmadd231pd ymm14, ymm10, [rdx-32]
vmovapd ymm1, [rdx+96]
vfmadd213pd ymm12, ymm1, ymm15
vaddpd ymm3, ymm3, [rax+128]
vaddpd ymm9, ymm9, ymm7
vsubpd ymm15, ymm12, ymm15
vaddpd ymm7, ymm8, [rdi+192]
vfmsub231pd ymm15, ymm1, [rsi+32]
vmovapd [rax+32], ymm6
vmovapd ymm6, [rsi+160]
vmovapd [rax+128], ymm12
vmovapd ymm12, [rdx-96]
vfmadd213pd ymm12, ymm6, ymm14
vfmadd213pd ymm1, ymm10, ymm13
vaddpd ymm3, ymm3, [rax+96]
vmovapd [rdi+64], ymm3
vsubpd ymm3, ymm14, ymm8
vmovapd [rdi+128], ymm9
vsubpd ymm13, ymm1, ymm13
vaddpd ymm9, ymm8, [rdi+416]
vfmsub231pd ymm4, ymm2, [rsi-32]
vaddpd ymm5, ymm5, [rdi+288]
vaddpd ymm4, ymm4, [rdi+224]
vaddpd ymm15, ymm15, ymm4
vaddpd ymm4, ymm8, [rdi+352]
vaddpd ymm11, ymm11, [rax-64]
vsubpd ymm14, ymm12, ymm14
vfmsub231pd ymm3, ymm10, [rdx-32]
vaddpd ymm3, ymm3, [rax+0]
vfmadd231pd ymm9, ymm6, ymm2
vmovapd [rdi+32], ymm11
vfmsub231pd ymm13, ymm10, [rdx+96]
vaddpd ymm13, ymm13, ymm5
vfmadd231pd ymm4, ymm10, ymm2
vfmsub231pd ymm14, ymm6, [rdx-96]
vaddpd ymm14, ymm14, ymm3
vmovapd ymm11, [rdx+96]
vfmadd213pd ymm11, ymm6, ymm4
vmovapd ymm5, [rdx+128]
vfmadd231pd ymm7, ymm5, [rsi-64]
vsubpd ymm3, ymm4, ymm8
vsubpd ymm4, ymm11, ymm4
vmovapd [rax-64], ymm14
vmovapd ymm14, [rcx+0]
vfmsub213pd ymm12, ymm0, ymm14
vaddpd ymm12, ymm12, [rax-32]
vfmsub213pd ymm11, ymm0, ymm14
vfmsub231pd ymm3, ymm10, ymm2
vsubpd ymm10, ymm7, ymm8
vmovapd [rax-32], ymm12
vaddpd ymm12, ymm8, [rdi+256]
vfmsub231pd ymm14, ymm9, ymm0
vsubpd ymm9, ymm9, ymm8
vmovapd ymm8, [rsi+0]
vfmadd231pd ymm12, ymm8, ymm5
vfmsub231pd ymm9, ymm6, ymm2
vmovapd ymm2, [rdx+64]
vfmadd213pd ymm8, ymm2, ymm7
vsubpd ymm7, ymm8, ymm7
vfmsub231pd ymm10, ymm5, [rsi-64]
vfmsub231pd ymm4, ymm6, [rdx+96]
vaddpd ymm9, ymm9, [rdi+416]
vaddpd ymm9, ymm9, ymm11
vmovapd [rdi+416], ymm9
vmovapd ymm11, [rdx+32]
vmovapd ymm9, ymm1
vfmadd231pd ymm9, ymm6, ymm11
vaddpd ymm3, ymm3, [rdi+352]
vaddpd ymm4, ymm4, ymm3
vsubpd ymm1, ymm9, ymm1
vmovapd ymm3, [rcx+0]
vfmsub213pd ymm9, ymm0, ymm3
vaddpd ymm10, ymm10, [rdi+192]
vaddpd ymm14, ymm14, [rdi+480]
vaddpd ymm4, ymm4, ymm9
vaddpd ymm9, ymm15, [rax+128]
vmovapd [rdi+480], ymm14
vfmadd231pd ymm9, ymm11, [rsi+96]
vfmsub231pd ymm1, ymm6, ymm11
vaddpd ymm1, ymm1, ymm13
vmovapd ymm14, [rdx-32]
vfmadd213pd ymm14, ymm6, ymm9
vfmsub231pd ymm7, ymm2, [rsi+0]
vfmsub231pd ymm3, ymm14, ymm0
vmovapd [rdi+352], ymm4
vsubpd ymm14, ymm14, ymm9
vmovapd ymm13, [rax-96]
vaddpd ymm13, ymm13, [rax-128]
vmovapd [rdi-32], ymm13
vmovapd ymm13, [rcx-32]
vaddpd ymm4, ymm13, [rdi+384]
vsubpd ymm9, ymm9, [rax+128]
vfmsub231pd ymm9, ymm11, [rsi+96]
vaddpd ymm1, ymm1, ymm3
vmovapd ymm11, [rsi+128]
vfmadd231pd ymm4, ymm11, ymm5
vmovapd [rdi+288], ymm1
vfmsub231pd ymm14, ymm6, [rdx-32]
vaddpd ymm9, ymm9, ymm15
vaddpd ymm15, ymm13, [rdi+320]
vmovapd ymm6, [rsi+64]
vmovapd ymm3, ymm12
vfmadd231pd ymm3, ymm6, ymm2
vmovapd ymm1, [rax-64]
vmovapd [rdi+160], ymm1
vfmadd231pd ymm15, ymm6, ymm5
vaddpd ymm7, ymm7, ymm10
vsubpd ymm10, ymm4, ymm13
vsubpd ymm1, ymm15, ymm13
vfmsub231pd ymm1, ymm6, ymm5
vfmsub231pd ymm10, ymm11, ymm5
vaddpd ymm14, ymm14, ymm9
vsubpd ymm9, ymm3, ymm12
vsubpd ymm12, ymm12, ymm13
vfmsub231pd ymm9, ymm6, ymm2
vaddpd ymm1, ymm1, [rdi+320]
vfmsub231pd ymm12, ymm5, [rsi+0]
vaddpd ymm13, ymm8, ymm7
vmovapd ymm5, [rdx+0]
vfmadd231pd ymm13, ymm6, ymm5
vaddpd ymm12, ymm12, [rdi+256]
vaddpd ymm9, ymm9, ymm12
vmovapd ymm12, ymm3
vfmadd231pd ymm12, ymm11, ymm5
vsubpd ymm8, ymm13, ymm8
vfmsub231pd ymm8, ymm6, ymm5
vmovapd ymm6, ymm15
vfmadd231pd ymm6, ymm11, ymm2
vaddpd ymm8, ymm8, ymm7
vmovapd ymm7, [rax+64]
vmovapd [rdi+96], ymm7
vmovapd ymm7, [rdx-64]
vfmadd213pd ymm7, ymm11, ymm13
vsubpd ymm15, ymm6, ymm15
vfmsub231pd ymm15, ymm11, ymm2
vmovapd ymm2, [rcx+0]
vfmsub213pd ymm4, ymm0, ymm2
vaddpd ymm4, ymm4, [rdi+448]
vaddpd ymm10, ymm10, [rdi+384]
vsubpd ymm3, ymm12, ymm3
vfmsub231pd ymm3, ymm11, ymm5
vaddpd ymm14, ymm14, [rax-32]
vfmsub213pd ymm12, ymm0, ymm2
vsubpd ymm13, ymm7, ymm13
vfmsub231pd ymm13, ymm11, [rdx-64]
vaddpd ymm13, ymm13, ymm8
vaddpd ymm13, ymm13, [rax+32]
vaddpd ymm15, ymm15, ymm1
vaddpd ymm3, ymm3, ymm9
vfmsub213pd ymm6, ymm0, ymm2
vmovapd [rdi+192], ymm13
vfmsub231pd ymm2, ymm7, ymm0
vaddpd ymm3, ymm3, ymm2
vmovapd [rdi+224], ymm14
vaddpd ymm10, ymm10, ymm6
vmovapd [rdi+256], ymm3
vmovapd [rdi+384], ymm10
vaddpd ymm15, ymm15, ymm12
vmovapd [rdi+320], ymm15
vmovapd [rdi+448], ymm4
