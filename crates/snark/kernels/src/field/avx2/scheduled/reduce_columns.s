# Written by examples/schedule. Do not edit.
vmovapd ymm15, [rcx-128]
vmovapd ymm14, [rsi-96]
vaddpd ymm13, ymm15, ymm14
vsubpd ymm12, ymm13, ymm15
vsubpd ymm14, ymm14, ymm12
vmovapd ymm12, [rsi-128]
vaddpd ymm11, ymm15, ymm12
vmovapd ymm10, [rcx+64]
vmovapd ymm9, [rcx-96]
vfmsub213pd ymm13, ymm10, ymm9
vaddpd ymm13, ymm13, [rsi-32]
vsubpd ymm8, ymm11, ymm15
vfmsub213pd ymm11, ymm10, ymm9
vaddpd ymm7, ymm15, ymm13
vaddpd ymm11, ymm11, [rsi-64]
vsubpd ymm6, ymm7, ymm15
vsubpd ymm13, ymm13, ymm6
vmovapd ymm6, [rcx+320]
vmovapd ymm5, ymm15
vfmadd231pd ymm5, ymm14, ymm6
vmovapd ymm4, [rcx+480]
vfmadd213pd ymm4, ymm13, ymm5
vfmsub213pd ymm7, ymm10, ymm9
vaddpd ymm7, ymm7, [rsi+32]
vaddpd ymm3, ymm15, ymm7
vsubpd ymm2, ymm3, ymm15
vsubpd ymm7, ymm7, ymm2
vmovapd ymm2, [rcx+640]
vmovapd ymm1, ymm4
vfmadd231pd ymm1, ymm7, ymm2
vsubpd ymm0, ymm1, ymm4
vsubpd ymm4, ymm4, ymm5
vsubpd ymm12, ymm12, ymm8
vaddpd ymm8, ymm15, ymm11
vmovapd [rax-128], ymm1
vsubpd ymm1, ymm8, ymm15
vsubpd ymm11, ymm11, ymm1
vsubpd ymm5, ymm5, ymm15
vfmsub213pd ymm3, ymm10, ymm9
vaddpd ymm3, ymm3, [rsi+96]
vaddpd ymm1, ymm15, ymm3
vfmsub213pd ymm8, ymm10, ymm9
vaddpd ymm8, ymm8, [rsi+0]
vfmsub231pd ymm5, ymm14, ymm6
vaddpd ymm5, ymm5, [rsi+160]
vfmsub231pd ymm4, ymm13, [rcx+480]
vaddpd ymm4, ymm4, ymm5
vmovapd ymm5, [rsi+384]
vaddpd ymm6, ymm15, ymm5
vfmsub231pd ymm0, ymm7, ymm2
vaddpd ymm0, ymm0, ymm4
vsubpd ymm4, ymm6, ymm15
vsubpd ymm5, ymm5, ymm4
vfmsub213pd ymm6, ymm10, ymm9
vaddpd ymm6, ymm6, [rsi+448]
vaddpd ymm4, ymm15, ymm8
vmovapd [rax-96], ymm6
vsubpd ymm6, ymm4, ymm15
vfmsub213pd ymm4, ymm10, ymm9
vaddpd ymm4, ymm4, [rsi+64]
vsubpd ymm8, ymm8, ymm6
vaddpd ymm6, ymm15, ymm4
vmovapd [rax-64], ymm5
vmovapd ymm5, [rcx+288]
vfmadd231pd ymm6, ymm12, ymm5
vmovapd [rax-32], ymm0
vsubpd ymm0, ymm6, ymm15
vfmsub231pd ymm0, ymm12, ymm5
vaddpd ymm0, ymm0, ymm4
vmovapd ymm4, [rcx+448]
vmovapd ymm2, ymm6
vfmadd231pd ymm2, ymm11, ymm4
vsubpd ymm6, ymm2, ymm6
vfmsub231pd ymm6, ymm11, ymm4
vaddpd ymm6, ymm6, ymm0
vaddpd ymm0, ymm15, [rsi+320]
vfmadd231pd ymm1, ymm14, ymm5
vmovapd [rax+0], ymm0
vsubpd ymm0, ymm1, ymm15
vfmsub231pd ymm0, ymm14, ymm5
vmovapd ymm5, ymm1
vfmadd231pd ymm5, ymm13, ymm4
vsubpd ymm1, ymm5, ymm1
vfmsub231pd ymm1, ymm13, ymm4
vaddpd ymm0, ymm0, ymm3
vaddpd ymm4, ymm15, [rsi+224]
vaddpd ymm1, ymm1, ymm0
vmovapd ymm3, [rcx+608]
vmovapd ymm0, ymm5
vfmadd231pd ymm0, ymm7, ymm3
vsubpd ymm5, ymm0, ymm5
vfmsub231pd ymm5, ymm7, ymm3
vaddpd ymm5, ymm5, ymm1
vmovapd ymm1, ymm2
vfmadd231pd ymm1, ymm8, ymm3
vsubpd ymm2, ymm1, ymm2
vfmsub231pd ymm2, ymm8, ymm3
vaddpd ymm2, ymm2, ymm6
vmovapd ymm6, [rcx+320]
vfmadd213pd ymm6, ymm12, ymm15
vaddpd ymm3, ymm15, [rsi+416]
vfmsub213pd ymm0, ymm10, ymm9
vmovapd [rax+32], ymm0
vsubpd ymm0, ymm3, ymm15
vfmsub213pd ymm3, ymm10, ymm9
vmovapd [rax+64], ymm0
vmovapd ymm0, [rcx+480]
vfmadd213pd ymm0, ymm11, ymm6
vfmsub231pd ymm9, ymm1, ymm10
vmovapd ymm1, [rcx+640]
vfmadd213pd ymm1, ymm8, ymm0
vaddpd ymm3, ymm3, [rsi+480]
vmovapd [rax+96], ymm3
vmovapd ymm3, [rcx+352]
vfmadd231pd ymm4, ymm14, ymm3
vsubpd ymm10, ymm4, ymm15
vfmsub231pd ymm10, ymm14, ymm3
vaddpd ymm10, ymm10, [rsi+224]
vmovapd [rax+128], ymm14
vmovapd ymm14, [rcx+512]
vmovapd [rax+160], ymm9
vmovapd ymm9, ymm4
vfmadd231pd ymm9, ymm13, ymm14
vsubpd ymm4, ymm9, ymm4
vfmsub231pd ymm4, ymm13, ymm14
vaddpd ymm4, ymm4, ymm10
vaddpd ymm10, ymm15, [rsi+192]
vmovapd [rax+192], ymm13
vsubpd ymm13, ymm1, ymm0
vfmsub231pd ymm13, ymm8, [rcx+640]
vsubpd ymm0, ymm0, ymm6
vsubpd ymm6, ymm6, ymm15
vfmsub231pd ymm6, ymm12, [rcx+320]
vfmsub231pd ymm0, ymm11, [rcx+480]
vaddpd ymm6, ymm6, [rsi+128]
vaddpd ymm0, ymm0, ymm6
vaddpd ymm13, ymm13, ymm0
vmovapd ymm6, [rcx+672]
vmovapd ymm0, ymm9
vfmadd231pd ymm0, ymm7, ymm6
vsubpd ymm9, ymm0, ymm9
vfmsub231pd ymm9, ymm7, ymm6
vaddpd ymm9, ymm9, ymm4
vmovapd ymm4, [rcx+96]
vmovapd [rax+224], ymm7
vmovapd ymm7, ymm15
vfmadd231pd ymm7, ymm2, ymm4
vmovapd [rax+256], ymm9
vmovapd ymm9, ymm15
vfmadd231pd ymm9, ymm5, ymm4
vsubpd ymm9, ymm9, ymm15
vfmsub231pd ymm9, ymm5, ymm4
vsubpd ymm7, ymm7, ymm15
vfmsub231pd ymm7, ymm2, ymm4
vfmadd231pd ymm2, ymm7, [rcx+128]
vfmadd231pd ymm10, ymm12, ymm3
vfmadd213pd ymm14, ymm11, ymm10
vsubpd ymm4, ymm10, ymm15
vfmsub231pd ymm4, ymm12, ymm3
vsubpd ymm10, ymm14, ymm10
vfmsub231pd ymm10, ymm11, [rcx+512]
vfmadd213pd ymm6, ymm8, ymm14
vsubpd ymm14, ymm6, ymm14
vmovapd ymm3, [rax-128]
vaddpd ymm15, ymm3, [rax-32]
vaddpd ymm4, ymm4, [rsi+192]
vfmadd231pd ymm5, ymm9, [rcx+128]
vfmsub231pd ymm14, ymm8, [rcx+672]
vmovapd [rax+288], ymm8
vmovapd ymm8, [rcx+64]
vfmadd213pd ymm5, ymm8, [rax+32]
vaddpd ymm10, ymm10, ymm4
vaddpd ymm14, ymm14, ymm10
vaddpd ymm10, ymm1, ymm13
vmovapd ymm4, [rcx+160]
vfmadd231pd ymm10, ymm7, ymm4
vsubpd ymm1, ymm10, ymm1
vfmadd231pd ymm15, ymm9, ymm4
vsubpd ymm3, ymm15, ymm3
vfmsub213pd ymm10, ymm8, [rcx-96]
vmovapd [rax-128], ymm10
vmovapd ymm10, [rcx+192]
vmovapd [rax+32], ymm15
vmovapd ymm15, ymm6
vfmadd231pd ymm15, ymm7, ymm10
vfmsub231pd ymm3, ymm9, ymm4
vsubpd ymm6, ymm15, ymm6
vfmadd213pd ymm2, ymm8, [rax+160]
vfmsub231pd ymm6, ymm7, ymm10
vfmsub231pd ymm1, ymm7, ymm4
vaddpd ymm6, ymm6, ymm14
vmovapd ymm14, ymm0
vfmadd231pd ymm14, ymm9, ymm10
vsubpd ymm0, ymm14, ymm0
vfmsub231pd ymm0, ymm9, ymm10
vaddpd ymm3, ymm3, [rax-32]
vaddpd ymm1, ymm1, ymm13
vmovapd ymm13, [rcx-128]
vmovapd [rax-32], ymm9
vaddpd ymm9, ymm13, [rsi+256]
vfmadd231pd ymm9, ymm12, [rcx+384]
vaddpd ymm3, ymm3, ymm5
vsubpd ymm5, ymm9, ymm13
vmovapd [rax+160], ymm6
vmovapd ymm6, [rcx+544]
vfmadd213pd ymm6, ymm11, ymm9
vaddpd ymm0, ymm0, [rax+256]
vmovapd ymm10, [rax+288]
vfmadd132pd ymm10, ymm6, [rcx+704]
vsubpd ymm9, ymm6, ymm9
vaddpd ymm1, ymm1, ymm2
vmovapd ymm2, [rcx+96]
vmovapd [rax+256], ymm0
vmovapd ymm0, ymm13
vfmadd231pd ymm0, ymm3, ymm2
vfmsub231pd ymm5, ymm12, [rcx+384]
vfmsub231pd ymm9, ymm11, [rcx+544]
vaddpd ymm5, ymm5, [rsi+256]
vmovapd [rax+320], ymm11
vmovapd ymm11, ymm13
vfmadd231pd ymm11, ymm1, ymm2
vsubpd ymm6, ymm10, ymm6
vaddpd ymm9, ymm9, ymm5
vsubpd ymm11, ymm11, ymm13
vaddpd ymm5, ymm13, [rsi+352]
vmovapd [rax+352], ymm12
vmovapd ymm12, [rcx+704]
vfmsub231pd ymm6, ymm12, [rax+288]
vaddpd ymm6, ymm6, ymm9
vsubpd ymm0, ymm0, ymm13
vmovapd ymm9, [rsi+416]
vsubpd ymm9, ymm9, [rax+64]
vmovapd [rax+64], ymm9
vmovapd ymm9, [rcx+224]
vfmadd213pd ymm9, ymm7, ymm10
vsubpd ymm10, ymm9, ymm10
vfmsub231pd ymm10, ymm7, [rcx+224]
vmovapd [rax+384], ymm7
vmovapd ymm7, [rcx-96]
vfmsub231pd ymm7, ymm8, [rax+32]
vfmsub231pd ymm0, ymm3, ymm2
vfmadd231pd ymm3, ymm0, [rcx+128]
vmovapd ymm12, ymm14
vfmadd231pd ymm12, ymm0, ymm4
vaddpd ymm10, ymm10, ymm6
vfmsub231pd ymm11, ymm1, ymm2
vfmadd231pd ymm1, ymm11, [rcx+128]
vmovapd ymm6, ymm15
vfmadd231pd ymm6, ymm11, ymm4
vaddpd ymm2, ymm13, [rsi+288]
vfmadd231pd ymm7, ymm3, ymm8
vfmadd213pd ymm1, ymm8, [rax-128]
vsubpd ymm14, ymm12, ymm14
vfmsub231pd ymm14, ymm0, ymm4
vmovapd ymm8, [rcx+192]
vfmadd213pd ymm8, ymm11, ymm9
vsubpd ymm9, ymm8, ymm9
vmovapd ymm3, [rax+128]
vfmadd231pd ymm2, ymm3, [rcx+384]
vfmsub231pd ymm9, ymm11, [rcx+192]
vsubpd ymm15, ymm6, ymm15
vfmsub231pd ymm15, ymm11, ymm4
vmovapd ymm4, [rcx+416]
vfmadd231pd ymm5, ymm3, ymm4
vmovapd [rax-128], ymm8
vsubpd ymm8, ymm2, ymm13
vfmsub231pd ymm8, ymm3, [rcx+384]
vaddpd ymm8, ymm8, [rsi+288]
vaddpd ymm14, ymm14, [rax+256]
vaddpd ymm14, ymm14, ymm7
vsubpd ymm7, ymm5, ymm13
vfmsub231pd ymm7, ymm3, ymm4
vmovapd ymm3, [rax+192]
vmovapd [rax+32], ymm11
vmovapd ymm11, [rcx+544]
vfmadd213pd ymm11, ymm3, ymm2
vaddpd ymm7, ymm7, [rsi+352]
vaddpd ymm9, ymm9, ymm10
vsubpd ymm2, ymm11, ymm2
vfmsub231pd ymm2, ymm3, [rcx+544]
vaddpd ymm2, ymm2, ymm8
vaddpd ymm15, ymm15, [rax+160]
vaddpd ymm15, ymm15, ymm1
vmovapd ymm10, [rax+224]
vmovapd ymm8, [rcx+704]
vmovapd ymm1, ymm11
vfmadd231pd ymm1, ymm10, ymm8
vmovapd [rax+128], ymm9
vaddpd ymm9, ymm12, ymm14
vsubpd ymm11, ymm1, ymm11
vfmsub231pd ymm11, ymm10, ymm8
vaddpd ymm11, ymm11, ymm2
vmovapd ymm8, [rcx+576]
vmovapd ymm2, ymm5
vfmadd231pd ymm2, ymm3, ymm8
vsubpd ymm5, ymm2, ymm5
vmovapd [rax+160], ymm11
vaddpd ymm11, ymm6, ymm15
vsubpd ymm6, ymm11, ymm6
vsubpd ymm15, ymm15, ymm6
vmovapd [rdi-128], ymm15
vsubpd ymm12, ymm9, ymm12
vfmsub231pd ymm5, ymm3, ymm8
vmovapd ymm15, [rcx+736]
vmovapd ymm6, ymm2
vfmadd231pd ymm6, ymm10, ymm15
vsubpd ymm2, ymm6, ymm2
vsubpd ymm14, ymm14, ymm12
vfmsub231pd ymm2, ymm10, ymm15
vaddpd ymm5, ymm5, ymm7
vaddpd ymm2, ymm2, ymm5
vmovapd ymm12, [rax+0]
vfmadd231pd ymm12, ymm4, [rax+352]
vmovapd ymm10, [rax-32]
vmovapd ymm7, [rcx+224]
vmovapd ymm5, ymm1
vfmadd231pd ymm5, ymm10, ymm7
vsubpd ymm1, ymm5, ymm1
vfmsub231pd ymm1, ymm10, ymm7
vmovapd [rdi-96], ymm14
vmovapd ymm14, [rcx+192]
vfmadd213pd ymm14, ymm0, ymm5
vsubpd ymm13, ymm12, ymm13
vmovapd ymm3, [rax+320]
vfmadd213pd ymm8, ymm3, ymm12
vsubpd ymm12, ymm8, ymm12
vfmsub231pd ymm12, ymm3, [rcx+576]
vfmsub231pd ymm13, ymm4, [rax+352]
vmovapd ymm4, [rax+288]
vfmadd213pd ymm4, ymm15, ymm8
vsubpd ymm8, ymm4, ymm8
vfmsub231pd ymm8, ymm15, [rax+288]
vaddpd ymm13, ymm13, [rsi+320]
vaddpd ymm12, ymm12, ymm13
vaddpd ymm8, ymm8, ymm12
vsubpd ymm5, ymm14, ymm5
vfmsub231pd ymm5, ymm0, [rcx+192]
vmovapd ymm15, [rcx+256]
vmovapd ymm13, ymm6
vfmadd231pd ymm13, ymm10, ymm15
vsubpd ymm6, ymm13, ymm6
vfmsub231pd ymm6, ymm10, ymm15
vaddpd ymm6, ymm6, ymm2
vmovapd ymm12, [rax+384]
vfmadd213pd ymm12, ymm15, ymm4
vsubpd ymm4, ymm12, ymm4
vfmsub231pd ymm4, ymm15, [rax+384]
vmovapd ymm10, ymm13
vfmadd231pd ymm10, ymm0, ymm7
vaddpd ymm1, ymm1, [rax+160]
vsubpd ymm13, ymm10, ymm13
vfmsub231pd ymm13, ymm0, ymm7
vmovapd ymm3, [rax+32]
vmovapd ymm2, ymm12
vfmadd231pd ymm2, ymm3, ymm7
vaddpd ymm13, ymm13, ymm6
vaddpd ymm4, ymm4, ymm8
vmovapd ymm8, [rcx+64]
vmovapd ymm6, [rcx-96]
vfmsub213pd ymm9, ymm8, ymm6
vsubpd ymm12, ymm2, ymm12
vfmsub213pd ymm11, ymm8, ymm6
vfmsub231pd ymm12, ymm3, ymm7
vaddpd ymm12, ymm12, ymm4
vaddpd ymm11, ymm11, [rax+128]
vaddpd ymm7, ymm11, [rax-128]
vsubpd ymm4, ymm7, [rax-128]
vfmsub213pd ymm7, ymm8, ymm6
vsubpd ymm11, ymm11, ymm4
vmovapd ymm4, [rcx-128]
vfmadd213pd ymm3, ymm15, ymm4
vaddpd ymm5, ymm5, ymm1
vaddpd ymm5, ymm5, ymm9
vaddpd ymm9, ymm14, ymm5
vsubpd ymm14, ymm9, ymm14
vsubpd ymm5, ymm5, ymm14
vfmsub213pd ymm9, ymm8, ymm6
vaddpd ymm13, ymm13, ymm9
vaddpd ymm14, ymm10, ymm13
vsubpd ymm10, ymm14, ymm10
vmovapd ymm9, ymm4
vfmadd231pd ymm9, ymm0, ymm15
vaddpd ymm12, ymm12, ymm7
vmovapd [rdi-32], ymm5
vsubpd ymm13, ymm13, ymm10
vaddpd ymm10, ymm2, ymm12
vfmsub213pd ymm14, ymm8, ymm6
vsubpd ymm7, ymm9, ymm4
vmovapd [rdi+32], ymm13
vfmsub231pd ymm7, ymm0, ymm15
vsubpd ymm2, ymm10, ymm2
vaddpd ymm7, ymm7, [rax+64]
vaddpd ymm7, ymm7, ymm14
vaddpd ymm14, ymm9, ymm7
vsubpd ymm12, ymm12, ymm2
vsubpd ymm4, ymm3, ymm4
vfmsub231pd ymm4, ymm15, [rax+32]
vsubpd ymm9, ymm14, ymm9
vsubpd ymm7, ymm7, ymm9
vmovapd [rdi+0], ymm12
vfmsub213pd ymm10, ymm8, ymm6
vfmsub213pd ymm14, ymm8, ymm6
vaddpd ymm4, ymm4, [rax-64]
vaddpd ymm4, ymm4, ymm10
vaddpd ymm15, ymm3, ymm4
vsubpd ymm3, ymm15, ymm3
vaddpd ymm14, ymm14, [rax+96]
vsubpd ymm4, ymm4, ymm3
vmovapd [rdi-64], ymm11
vmovapd [rdi+160], ymm14
vmovapd [rdi+96], ymm7
vmovapd [rdi+64], ymm4
vfmsub231pd ymm6, ymm15, ymm8
vaddpd ymm6, ymm6, [rax-96]
vmovapd [rdi+128], ymm6
