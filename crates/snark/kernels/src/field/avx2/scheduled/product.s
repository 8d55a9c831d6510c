# Written by examples/schedule. Do not edit.
vmovapd ymm15, [rsi-128]
vmovapd ymm14, [rcx-128]
vmovapd ymm13, [rdx+0]
vfmadd213pd ymm13, ymm15, ymm14
vmovapd ymm12, [rsi-96]
vmovapd ymm11, [rdx-32]
vmovapd ymm10, ymm14
vfmadd231pd ymm10, ymm12, ymm11
vmovapd ymm9, [rcx-64]
vsubpd ymm8, ymm10, ymm9
vfmsub231pd ymm8, ymm12, ymm11
vmovapd ymm7, [rdx-64]
vfmadd213pd ymm7, ymm15, ymm14
vsubpd ymm6, ymm7, ymm9
vfmsub231pd ymm6, ymm15, [rdx-64]
vmovapd ymm5, [rdx+32]
vmovapd ymm4, ymm14
vfmadd231pd ymm4, ymm12, ymm5
vmovapd ymm3, [rdx-96]
vmovapd ymm2, ymm14
vfmadd231pd ymm2, ymm12, ymm3
vsubpd ymm1, ymm2, ymm14
vfmsub231pd ymm1, ymm12, ymm3
vmovapd ymm0, [rcx+64]
vfmadd231pd ymm8, ymm2, ymm0
vaddpd ymm2, ymm10, ymm8
vmovapd [rax-128], ymm1
vsubpd ymm1, ymm4, ymm9
vfmsub231pd ymm1, ymm12, ymm5
vmovapd ymm5, [rsi-32]
vfmadd213pd ymm11, ymm5, ymm4
vsubpd ymm4, ymm11, ymm4
vmovapd ymm12, [rdx-128]
vmovapd [rax-96], ymm11
vmovapd ymm11, ymm14
vfmadd231pd ymm11, ymm15, ymm12
vfmadd231pd ymm2, ymm5, ymm3
vfmadd231pd ymm1, ymm2, ymm0
vsubpd ymm2, ymm2, ymm10
vfmadd231pd ymm6, ymm11, ymm0
vaddpd ymm10, ymm7, ymm6
vfmsub231pd ymm2, ymm5, ymm3
vaddpd ymm2, ymm2, ymm8
vmovapd ymm8, [rsi-64]
vfmadd231pd ymm10, ymm8, ymm12
vsubpd ymm7, ymm10, ymm7
vsubpd ymm11, ymm11, ymm14
vsubpd ymm9, ymm13, ymm9
vfmsub231pd ymm11, ymm15, ymm12
vmovapd ymm5, [rdx+128]
vmovapd ymm3, ymm14
vfmadd231pd ymm3, ymm15, ymm5
vfmsub231pd ymm7, ymm8, ymm12
vmovapd [rax-64], ymm11
vmovapd ymm11, [rdx+0]
vfmsub231pd ymm9, ymm15, ymm11
vfmadd231pd ymm9, ymm10, ymm0
vaddpd ymm7, ymm7, ymm6
vmovapd ymm10, [rdx-64]
vmovapd ymm6, ymm13
vfmadd231pd ymm6, ymm8, ymm10
vsubpd ymm13, ymm6, ymm13
vfmsub231pd ymm13, ymm8, ymm10
vmovapd [rax-32], ymm7
vsubpd ymm7, ymm3, ymm14
vaddpd ymm13, ymm13, ymm9
vaddpd ymm9, ymm6, ymm13
vfmsub231pd ymm7, ymm15, ymm5
vmovapd [rax+0], ymm2
vmovapd ymm2, [rdx+64]
vmovapd [rax+32], ymm13
vmovapd ymm13, ymm3
vfmadd231pd ymm13, ymm8, ymm2
vsubpd ymm3, ymm13, ymm3
vfmsub231pd ymm3, ymm8, ymm2
vfmadd213pd ymm5, ymm8, ymm14
vfmadd213pd ymm2, ymm15, [rcx-32]
vmovapd [rax+64], ymm5
vsubpd ymm5, ymm2, [rcx+32]
vfmsub231pd ymm5, ymm15, [rdx+64]
vmovapd ymm15, [rsi+0]
vfmadd231pd ymm9, ymm15, ymm12
vfmadd231pd ymm5, ymm9, ymm0
vsubpd ymm9, ymm9, ymm6
vmovapd ymm6, ymm2
vfmadd231pd ymm6, ymm8, ymm11
vsubpd ymm2, ymm6, ymm2
vfmsub231pd ymm2, ymm8, ymm11
vmovapd ymm8, ymm13
vfmadd231pd ymm8, ymm15, ymm11
vsubpd ymm13, ymm8, ymm13
vaddpd ymm2, ymm2, ymm5
vfmsub231pd ymm13, ymm15, ymm11
vfmsub231pd ymm9, ymm15, ymm12
vfmadd213pd ymm15, ymm10, ymm6
vsubpd ymm6, ymm15, ymm6
vfmsub213pd ymm8, ymm0, [rcx-96]
vfmsub231pd ymm6, ymm10, [rsi+0]
vmovapd ymm5, [rsi-32]
vfmsub231pd ymm4, ymm5, [rdx-32]
vmovapd ymm11, [rsi+64]
vmovapd [rax+96], ymm8
vmovapd ymm8, ymm15
vfmadd231pd ymm8, ymm11, ymm12
vsubpd ymm15, ymm8, ymm15
vfmsub213pd ymm8, ymm0, [rcx+0]
vfmsub231pd ymm15, ymm11, ymm12
vaddpd ymm4, ymm4, ymm1
vmovapd ymm12, [rsi-96]
vmovapd ymm1, [rdx+96]
vfmadd213pd ymm1, ymm12, [rcx-32]
vsubpd ymm11, ymm1, [rcx+32]
vaddpd ymm7, ymm7, ymm8
vaddpd ymm3, ymm3, ymm7
vmovapd ymm8, [rdx+96]
vfmsub231pd ymm11, ymm12, ymm8
vaddpd ymm7, ymm4, [rax-96]
vaddpd ymm6, ymm6, ymm2
vaddpd ymm9, ymm9, [rax+32]
vaddpd ymm15, ymm15, ymm6
vmovapd ymm6, [rdx+160]
vfmadd213pd ymm12, ymm6, ymm14
vmovapd ymm2, [rdx+32]
vfmadd213pd ymm2, ymm5, ymm1
vaddpd ymm13, ymm13, ymm3
vmovapd ymm3, [rsi+32]
vmovapd [rax+32], ymm9
vmovapd ymm9, [rdx-96]
vfmadd231pd ymm7, ymm3, ymm9
vsubpd ymm1, ymm2, ymm1
vfmadd231pd ymm11, ymm7, ymm0
vfmsub231pd ymm1, ymm5, [rdx+32]
vmovapd [rax+128], ymm15
vmovapd ymm15, [rdx-32]
vfmadd213pd ymm15, ymm3, ymm2
vaddpd ymm1, ymm1, ymm11
vmovapd ymm11, [rsi+96]
vfmadd213pd ymm11, ymm9, ymm15
vsubpd ymm2, ymm15, ymm2
vfmsub231pd ymm2, ymm3, [rdx-32]
vsubpd ymm7, ymm7, [rax-96]
vaddpd ymm2, ymm2, ymm1
vsubpd ymm15, ymm11, ymm15
vfmsub231pd ymm15, ymm9, [rsi+96]
vfmsub231pd ymm7, ymm3, ymm9
vaddpd ymm9, ymm14, ymm13
vaddpd ymm7, ymm7, ymm4
vmovapd ymm4, [rsi+64]
vfmadd231pd ymm9, ymm4, ymm10
vmovapd ymm1, ymm12
vfmadd231pd ymm1, ymm5, ymm8
vmovapd [rax-96], ymm7
vsubpd ymm7, ymm12, ymm14
vfmsub213pd ymm11, ymm0, [rcx+0]
vfmsub231pd ymm7, ymm6, [rsi-96]
vaddpd ymm7, ymm7, ymm11
vmovapd ymm11, [rdx+32]
vfmadd213pd ymm11, ymm3, ymm1
vsubpd ymm12, ymm1, ymm12
vfmsub231pd ymm12, ymm5, ymm8
vaddpd ymm12, ymm12, ymm7
vsubpd ymm1, ymm11, ymm1
vfmadd213pd ymm5, ymm6, ymm14
vaddpd ymm15, ymm15, ymm2
vmovapd ymm7, [rcx-64]
vsubpd ymm2, ymm5, ymm7
vfmadd213pd ymm8, ymm3, ymm5
vfmsub231pd ymm2, ymm6, [rsi-32]
vfmadd213pd ymm6, ymm3, ymm14
vfmsub231pd ymm1, ymm3, [rdx+32]
vsubpd ymm5, ymm8, ymm5
vfmsub231pd ymm5, ymm3, [rdx+96]
vmovapd [rax+160], ymm5
vmovapd ymm5, [rax+64]
vmovapd [rax+192], ymm2
vsubpd ymm2, ymm5, ymm7
vfmsub213pd ymm11, ymm0, [rcx-96]
vmovapd [rax+224], ymm11
vmovapd ymm11, [rdx+128]
vfmsub231pd ymm2, ymm11, [rsi-64]
vmovapd ymm3, [rsi+0]
vfmadd231pd ymm5, ymm3, [rdx+64]
vaddpd ymm1, ymm1, ymm12
vsubpd ymm12, ymm9, ymm14
vfmsub231pd ymm12, ymm4, ymm10
vaddpd ymm12, ymm12, ymm13
vmovapd ymm13, [rsi+128]
vfmadd132pd ymm13, ymm9, [rdx-128]
vsubpd ymm9, ymm13, ymm9
vfmadd231pd ymm2, ymm13, ymm0
vaddpd ymm2, ymm2, [rax+96]
vsubpd ymm13, ymm5, [rax+64]
vfmsub231pd ymm13, ymm3, [rdx+64]
vaddpd ymm13, ymm13, ymm2
vmovapd ymm2, [rsi+128]
vfmsub231pd ymm9, ymm2, [rdx-128]
vaddpd ymm9, ymm9, ymm12
vmovapd ymm12, [rdx+0]
vmovapd [rax+64], ymm9
vmovapd ymm9, ymm5
vfmadd231pd ymm9, ymm4, ymm12
vsubpd ymm5, ymm9, ymm5
vfmadd213pd ymm10, ymm2, ymm9
vsubpd ymm9, ymm10, ymm9
vfmsub231pd ymm9, ymm2, [rdx-64]
vfmsub231pd ymm5, ymm4, ymm12
vaddpd ymm5, ymm5, ymm13
vaddpd ymm9, ymm9, ymm5
vmovapd ymm13, ymm14
vfmadd231pd ymm13, ymm4, ymm11
vfmadd213pd ymm3, ymm11, ymm14
vsubpd ymm5, ymm3, ymm7
vmovapd [rax+96], ymm9
vsubpd ymm9, ymm6, ymm7
vsubpd ymm7, ymm13, ymm7
vfmsub231pd ymm7, ymm4, ymm11
vmovapd [rax+256], ymm7
vmovapd ymm7, [rdx+64]
vfmadd213pd ymm4, ymm7, ymm3
vfmadd213pd ymm12, ymm2, ymm4
vfmsub231pd ymm5, ymm11, [rsi+0]
vfmadd231pd ymm5, ymm10, ymm0
vsubpd ymm3, ymm4, ymm3
vfmadd213pd ymm11, ymm2, ymm14
vaddpd ymm10, ymm14, ymm15
vfmsub231pd ymm3, ymm7, [rsi+64]
vaddpd ymm3, ymm3, ymm5
vfmadd213pd ymm7, ymm2, ymm13
vsubpd ymm4, ymm12, ymm4
vmovapd ymm5, [rsi+160]
vmovapd [rax+288], ymm11
vmovapd ymm11, [rdx+160]
vmovapd [rax+320], ymm12
vmovapd ymm12, ymm14
vfmadd231pd ymm12, ymm5, ymm11
vmovapd [rax+352], ymm15
vsubpd ymm15, ymm12, [rcx-64]
vfmsub231pd ymm4, ymm2, [rdx+0]
vmovapd [rax+384], ymm12
vmovapd ymm12, [rax-128]
vfmadd231pd ymm10, ymm12, [rcx+288]
vaddpd ymm4, ymm4, ymm3
vmovapd ymm3, [rsi+96]
vmovapd [rax+416], ymm4
vmovapd ymm4, [rdx+96]
vmovapd ymm2, ymm6
vfmadd231pd ymm2, ymm3, ymm4
vsubpd ymm6, ymm2, ymm6
vfmsub231pd ymm15, ymm5, ymm11
vfmsub231pd ymm6, ymm3, ymm4
vfmsub231pd ymm9, ymm11, [rsi+32]
vfmadd213pd ymm11, ymm3, ymm14
vfmadd213pd ymm4, ymm5, ymm11
vfmadd231pd ymm15, ymm4, ymm0
vsubpd ymm13, ymm7, ymm13
vsubpd ymm4, ymm4, ymm11
vmovapd [rax+448], ymm15
vmovapd ymm15, [rdx+32]
vmovapd [rax+480], ymm7
vmovapd ymm7, ymm8
vfmadd231pd ymm7, ymm3, ymm15
vsubpd ymm8, ymm7, ymm8
vfmsub231pd ymm8, ymm3, ymm15
vsubpd ymm11, ymm11, [rcx-64]
vfmsub231pd ymm4, ymm5, [rdx+96]
vfmsub231pd ymm11, ymm3, [rdx+160]
vmovapd [rax+512], ymm13
vaddpd ymm13, ymm14, ymm1
vmovapd [rax+544], ymm8
vmovapd ymm8, [rdx-32]
vfmadd231pd ymm13, ymm3, ymm8
vsubpd ymm12, ymm13, ymm14
vfmadd213pd ymm15, ymm5, ymm2
vfmsub231pd ymm12, ymm3, ymm8
vsubpd ymm2, ymm15, ymm2
vaddpd ymm3, ymm14, [rax+128]
vfmadd231pd ymm11, ymm15, ymm0
vfmadd213pd ymm8, ymm5, ymm7
vfmadd231pd ymm9, ymm8, ymm0
vmovapd ymm15, [rdx-96]
vfmadd213pd ymm15, ymm5, ymm13
vsubpd ymm13, ymm15, ymm13
vaddpd ymm6, ymm6, ymm9
vsubpd ymm8, ymm8, ymm7
vfmsub231pd ymm13, ymm5, [rdx-96]
vfmsub231pd ymm8, ymm5, [rdx-32]
vfmadd213pd ymm15, ymm0, [rax+192]
vfmsub231pd ymm2, ymm5, [rdx+32]
vaddpd ymm2, ymm2, ymm6
vmovapd ymm9, [rax+0]
vmovapd ymm7, [rcx+448]
vmovapd ymm6, ymm10
vfmadd231pd ymm6, ymm9, ymm7
vmovapd ymm5, [rcx+288]
vfmadd231pd ymm3, ymm5, [rax-64]
vmovapd [rax+192], ymm2
vmovapd ymm2, [rcx+320]
vfmadd132pd ymm2, ymm14, [rax-128]
vaddpd ymm15, ymm15, [rax+224]
vaddpd ymm4, ymm4, ymm11
vaddpd ymm15, ymm15, [rax+160]
vaddpd ymm12, ymm12, ymm1
vsubpd ymm11, ymm10, ymm14
vaddpd ymm13, ymm13, ymm12
vmovapd ymm12, [rax-96]
vmovapd ymm1, [rcx+608]
vfmadd213pd ymm1, ymm12, ymm6
vmovapd [rax+160], ymm4
vsubpd ymm4, ymm1, ymm6
vsubpd ymm6, ymm6, ymm10
vfmsub231pd ymm6, ymm9, ymm7
vfmsub231pd ymm11, ymm5, [rax-128]
vaddpd ymm11, ymm11, [rax+352]
vaddpd ymm6, ymm6, ymm11
vmovapd ymm11, [rcx+480]
vfmadd213pd ymm9, ymm11, ymm2
vfmadd132pd ymm7, ymm3, [rax-32]
vmovapd ymm10, [rcx+608]
vfmsub231pd ymm4, ymm12, ymm10
vaddpd ymm15, ymm15, [rax+544]
vaddpd ymm8, ymm8, ymm15
vfmadd132pd ymm10, ymm7, [rax+32]
vsubpd ymm15, ymm10, ymm7
vaddpd ymm4, ymm4, ymm6
vfmadd132pd ymm12, ymm9, [rcx+640]
vsubpd ymm6, ymm3, ymm14
vsubpd ymm7, ymm7, ymm3
vsubpd ymm5, ymm2, ymm14
vmovapd ymm3, [rcx+320]
vfmsub231pd ymm5, ymm3, [rax-128]
vmovapd [rax+224], ymm8
vmovapd ymm8, [rax-64]
vfmsub231pd ymm6, ymm8, [rcx+288]
vaddpd ymm6, ymm6, [rax+128]
vaddpd ymm5, ymm5, ymm13
vsubpd ymm2, ymm9, ymm2
vmovapd ymm13, [rax-32]
vfmsub231pd ymm7, ymm13, [rcx+448]
vaddpd ymm7, ymm7, ymm6
vfmsub231pd ymm2, ymm11, [rax+0]
vfmadd213pd ymm8, ymm3, ymm14
vaddpd ymm2, ymm2, ymm5
vsubpd ymm9, ymm12, ymm9
vmovapd ymm6, [rcx+640]
vfmsub231pd ymm9, ymm6, [rax-96]
vaddpd ymm9, ymm9, ymm2
vmovapd ymm5, [rcx+96]
vfmadd213pd ymm5, ymm4, ymm14
vmovapd ymm2, [rax+32]
vfmsub231pd ymm15, ymm2, [rcx+608]
vaddpd ymm15, ymm15, ymm7
vsubpd ymm7, ymm8, ymm14
vfmsub231pd ymm7, ymm3, [rax-64]
vaddpd ymm7, ymm7, [rax+64]
vfmsub213pd ymm1, ymm0, [rcx-96]
vfmadd213pd ymm11, ymm13, ymm8
vfmadd213pd ymm6, ymm2, ymm11
vsubpd ymm8, ymm11, ymm8
vfmsub231pd ymm8, ymm13, [rcx+480]
vaddpd ymm8, ymm8, ymm7
vmovapd ymm7, [rax+256]
vfmadd231pd ymm7, ymm0, [rax+320]
vsubpd ymm11, ymm6, ymm11
vfmsub231pd ymm11, ymm2, [rcx+640]
vmovapd ymm3, [rsi+128]
vmovapd ymm2, [rax+512]
vfmsub231pd ymm2, ymm3, [rdx+64]
vaddpd ymm2, ymm2, ymm7
vsubpd ymm5, ymm5, ymm14
vmovapd ymm7, [rax+288]
vmovapd [rax+64], ymm2
vsubpd ymm2, ymm7, [rcx-64]
vfmsub231pd ymm2, ymm3, [rdx+128]
vfmadd231pd ymm2, ymm0, [rax+480]
vaddpd ymm3, ymm14, [rax+96]
vmovapd ymm7, [rax-64]
vfmadd231pd ymm3, ymm7, [rcx+352]
vaddpd ymm11, ymm11, ymm8
vsubpd ymm8, ymm3, ymm14
vmovapd [rax+128], ymm2
vmovapd ymm2, [rcx+96]
vfmsub231pd ymm5, ymm4, ymm2
vfmsub231pd ymm8, ymm7, [rcx+352]
vfmadd213pd ymm2, ymm15, ymm14
vsubpd ymm2, ymm2, ymm14
vfmadd231pd ymm4, ymm5, [rcx+128]
vaddpd ymm7, ymm12, ymm9
vfmadd231pd ymm1, ymm4, ymm0
vfmsub231pd ymm2, ymm15, [rcx+96]
vmovapd ymm4, [rcx+512]
vfmadd213pd ymm13, ymm4, ymm3
vfmadd231pd ymm15, ymm2, [rcx+128]
vaddpd ymm8, ymm8, [rax+96]
vsubpd ymm3, ymm13, ymm3
vfmsub231pd ymm3, ymm4, [rax-32]
vaddpd ymm3, ymm3, ymm8
vmovapd ymm8, [rcx+160]
vfmadd231pd ymm7, ymm5, ymm8
vsubpd ymm12, ymm7, ymm12
vfmsub231pd ymm12, ymm5, ymm8
vaddpd ymm12, ymm12, ymm9
vmovapd ymm9, [rcx-96]
vfmsub213pd ymm7, ymm0, ymm9
vaddpd ymm12, ymm12, ymm1
vaddpd ymm1, ymm6, ymm11
vfmadd231pd ymm1, ymm2, ymm8
vfmsub213pd ymm10, ymm0, ymm9
vfmadd231pd ymm10, ymm15, ymm0
vsubpd ymm6, ymm1, ymm6
vfmsub231pd ymm6, ymm2, ymm8
vaddpd ymm15, ymm14, [rax+224]
vmovapd ymm8, [rax-128]
vfmadd231pd ymm15, ymm8, [rcx+352]
vfmsub213pd ymm1, ymm0, ymm9
vaddpd ymm0, ymm14, [rax+192]
vmovapd ymm9, [rax+32]
vmovapd [rax+96], ymm1
vmovapd ymm1, [rcx+672]
vmovapd [rax+256], ymm7
vmovapd ymm7, ymm13
vfmadd231pd ymm7, ymm9, ymm1
vaddpd ymm6, ymm6, ymm11
vsubpd ymm13, ymm7, ymm13
vfmsub231pd ymm13, ymm9, ymm1
vmovapd ymm11, [rcx+192]
vmovapd ymm9, ymm7
vfmadd231pd ymm9, ymm2, ymm11
vsubpd ymm7, ymm9, ymm7
vfmsub231pd ymm7, ymm2, ymm11
vaddpd ymm13, ymm13, ymm3
vsubpd ymm3, ymm15, ymm14
vfmsub231pd ymm3, ymm8, [rcx+352]
vmovapd [rax+320], ymm2
vmovapd ymm2, [rcx+384]
vfmadd231pd ymm0, ymm8, ymm2
vmovapd [rax+352], ymm9
vsubpd ymm9, ymm0, ymm14
vfmsub231pd ymm9, ymm8, ymm2
vaddpd ymm3, ymm3, [rax+224]
vaddpd ymm7, ymm7, ymm13
vmovapd ymm13, [rcx+96]
vfmadd213pd ymm13, ymm12, ymm14
vaddpd ymm6, ymm6, ymm10
vmovapd ymm10, [rax+0]
vfmadd213pd ymm4, ymm10, ymm15
vsubpd ymm15, ymm4, ymm15
vfmsub231pd ymm15, ymm10, [rcx+512]
vaddpd ymm15, ymm15, ymm3
vmovapd ymm8, [rax-96]
vfmadd213pd ymm1, ymm8, ymm4
vmovapd ymm3, [rcx+544]
vmovapd [rax+224], ymm7
vmovapd ymm7, ymm0
vfmadd231pd ymm7, ymm10, ymm3
vsubpd ymm0, ymm7, ymm0
vfmsub231pd ymm0, ymm10, ymm3
vsubpd ymm4, ymm1, ymm4
vaddpd ymm9, ymm9, [rax+192]
vfmadd213pd ymm11, ymm5, ymm1
vfmsub231pd ymm4, ymm8, [rcx+672]
vaddpd ymm10, ymm14, [rax+416]
vaddpd ymm4, ymm4, ymm15
vsubpd ymm13, ymm13, ymm14
vmovapd ymm15, [rcx+96]
vfmsub231pd ymm13, ymm12, ymm15
vaddpd ymm0, ymm0, ymm9
vmovapd ymm9, [rcx+704]
vfmadd213pd ymm8, ymm9, ymm7
vsubpd ymm7, ymm8, ymm7
vfmadd231pd ymm10, ymm2, [rax-64]
vfmadd231pd ymm12, ymm13, [rcx+128]
vsubpd ymm1, ymm11, ymm1
vfmsub231pd ymm1, ymm5, [rcx+192]
vmovapd ymm2, [rcx+224]
vfmadd213pd ymm2, ymm5, ymm8
vsubpd ymm8, ymm2, ymm8
vaddpd ymm1, ymm1, ymm4
vsubpd ymm4, ymm10, ymm14
vfmadd213pd ymm15, ymm6, ymm14
vsubpd ymm15, ymm15, ymm14
vfmsub231pd ymm8, ymm5, [rcx+224]
vfmsub231pd ymm7, ymm9, [rax-96]
vmovapd [rax+192], ymm5
vmovapd ymm5, [rax-32]
vfmadd213pd ymm3, ymm5, ymm10
vsubpd ymm10, ymm3, ymm10
vfmsub231pd ymm10, ymm5, [rcx+544]
vaddpd ymm7, ymm7, ymm0
vmovapd ymm0, [rcx+160]
vfmadd213pd ymm0, ymm13, ymm11
vsubpd ymm11, ymm0, ymm11
vfmsub231pd ymm11, ymm13, [rcx+160]
vfmsub231pd ymm15, ymm6, [rcx+96]
vfmadd132pd ymm9, ymm3, [rax+32]
vaddpd ymm8, ymm8, ymm7
vmovapd ymm7, [rax-64]
vfmsub231pd ymm4, ymm7, [rcx+384]
vaddpd ymm4, ymm4, [rax+416]
vaddpd ymm10, ymm10, ymm4
vaddpd ymm11, ymm11, ymm1
vaddpd ymm4, ymm14, [rax+64]
vmovapd ymm1, [rcx+160]
vfmadd213pd ymm1, ymm15, [rax+352]
vfmadd231pd ymm6, ymm15, [rcx+128]
vsubpd ymm5, ymm1, [rax+352]
vmovapd [rax+352], ymm8
vmovapd ymm8, [rcx+64]
vfmadd213pd ymm12, ymm8, [rax+256]
vaddpd ymm11, ymm11, ymm12
vmovapd ymm12, [rcx+416]
vfmadd231pd ymm4, ymm7, ymm12
vfmsub231pd ymm5, ymm15, [rcx+160]
vfmadd213pd ymm6, ymm8, [rax+96]
vsubpd ymm3, ymm9, ymm3
vmovapd ymm8, [rax+32]
vfmsub231pd ymm3, ymm8, [rcx+704]
vaddpd ymm3, ymm3, ymm10
vmovapd ymm10, [rax+320]
vmovapd ymm8, [rcx+224]
vfmadd213pd ymm8, ymm10, ymm9
vsubpd ymm9, ymm8, ymm9
vaddpd ymm5, ymm5, [rax+224]
vaddpd ymm5, ymm5, ymm6
vfmsub231pd ymm9, ymm10, [rcx+224]
vsubpd ymm6, ymm4, ymm14
vfmsub231pd ymm6, ymm7, ymm12
vaddpd ymm9, ymm9, ymm3
vmovapd ymm7, [rcx+192]
vfmadd213pd ymm7, ymm15, ymm8
vsubpd ymm8, ymm7, ymm8
vaddpd ymm3, ymm14, [rax+160]
vmovapd [rax-64], ymm7
vmovapd ymm7, [rcx+192]
vfmsub231pd ymm8, ymm15, ymm7
vfmadd231pd ymm3, ymm12, [rax-128]
vsubpd ymm14, ymm3, ymm14
vfmsub231pd ymm14, ymm12, [rax-128]
vaddpd ymm8, ymm8, ymm9
vaddpd ymm12, ymm0, ymm11
vsubpd ymm0, ymm12, ymm0
vsubpd ymm11, ymm11, ymm0
vmovapd ymm9, ymm2
vfmadd231pd ymm9, ymm13, ymm7
vsubpd ymm2, ymm9, ymm2
vfmsub231pd ymm2, ymm13, ymm7
vaddpd ymm7, ymm1, ymm5
vsubpd ymm1, ymm7, ymm1
vsubpd ymm5, ymm5, ymm1
vmovapd ymm1, [rcx+64]
vmovapd ymm0, [rcx-96]
vfmsub213pd ymm7, ymm1, ymm0
vmovapd [rdi-128], ymm5
vfmsub213pd ymm12, ymm1, ymm0
vmovapd ymm5, [rax+0]
vmovapd ymm1, [rcx+576]
vmovapd ymm0, ymm3
vfmadd231pd ymm0, ymm5, ymm1
vaddpd ymm8, ymm8, ymm7
vaddpd ymm14, ymm14, [rax+160]
vsubpd ymm3, ymm0, ymm3
vmovapd ymm7, [rax-32]
vfmadd213pd ymm7, ymm1, ymm4
vfmsub231pd ymm3, ymm5, ymm1
vaddpd ymm2, ymm2, [rax+352]
vaddpd ymm2, ymm2, ymm12
vmovapd ymm12, [rcx+736]
vmovapd ymm5, [rax-96]
vfmadd213pd ymm5, ymm12, ymm0
vsubpd ymm4, ymm7, ymm4
vfmsub231pd ymm4, ymm1, [rax-32]
vmovapd ymm1, [rax+32]
vfmadd213pd ymm1, ymm12, ymm7
vsubpd ymm7, ymm1, ymm7
vmovapd [rdi-96], ymm11
vmovapd ymm11, [rcx+256]
vfmadd213pd ymm10, ymm11, ymm1
vaddpd ymm3, ymm3, ymm14
vmovapd ymm14, [rax+192]
vfmadd213pd ymm14, ymm11, ymm5
vsubpd ymm1, ymm10, ymm1
vsubpd ymm0, ymm5, ymm0
vsubpd ymm5, ymm14, ymm5
vfmsub231pd ymm5, ymm11, [rax+192]
vfmsub231pd ymm0, ymm12, [rax-96]
vfmsub231pd ymm1, ymm11, [rax+320]
vaddpd ymm0, ymm0, ymm3
vaddpd ymm5, ymm5, ymm0
vmovapd ymm3, [rcx+224]
vmovapd ymm0, ymm14
vfmadd231pd ymm0, ymm13, ymm3
vfmsub231pd ymm7, ymm12, [rax+32]
vaddpd ymm6, ymm6, [rax+64]
vaddpd ymm4, ymm4, ymm6
vaddpd ymm7, ymm7, ymm4
vsubpd ymm14, ymm0, ymm14
vfmsub231pd ymm14, ymm13, ymm3
vfmadd213pd ymm3, ymm15, ymm10
vmovapd ymm12, [rax-64]
vaddpd ymm6, ymm12, ymm8
vsubpd ymm12, ymm6, ymm12
vaddpd ymm4, ymm9, ymm2
vaddpd ymm14, ymm14, ymm5
vsubpd ymm10, ymm3, ymm10
vsubpd ymm9, ymm4, ymm9
vsubpd ymm2, ymm2, ymm9
vfmsub231pd ymm10, ymm15, [rcx+224]
vsubpd ymm8, ymm8, ymm12
vmovapd ymm12, [rcx+64]
vmovapd ymm9, [rcx-96]
vfmsub213pd ymm6, ymm12, ymm9
vmovapd ymm5, [rax+384]
vfmadd231pd ymm5, ymm13, ymm11
vfmsub213pd ymm4, ymm12, ymm9
vaddpd ymm14, ymm14, ymm4
vmovapd [rdi-32], ymm2
vaddpd ymm4, ymm0, ymm14
vsubpd ymm0, ymm4, ymm0
vfmsub213pd ymm4, ymm12, ymm9
vsubpd ymm14, ymm14, ymm0
vmovapd ymm2, [rax+288]
vfmadd231pd ymm2, ymm15, ymm11
vmovapd [rdi+32], ymm14
vsubpd ymm14, ymm2, [rax+288]
vsubpd ymm0, ymm5, [rax+384]
vaddpd ymm1, ymm1, ymm7
vaddpd ymm10, ymm10, ymm1
vfmsub231pd ymm0, ymm13, ymm11
vfmsub231pd ymm14, ymm15, ymm11
vmovapd [rdi-64], ymm8
vaddpd ymm0, ymm0, [rax+448]
vaddpd ymm0, ymm0, ymm4
vaddpd ymm14, ymm14, [rax+128]
vaddpd ymm15, ymm5, ymm0
vsubpd ymm5, ymm15, ymm5
vfmsub213pd ymm15, ymm12, ymm9
vaddpd ymm10, ymm10, ymm6
vaddpd ymm13, ymm3, ymm10
vsubpd ymm3, ymm13, ymm3
vsubpd ymm10, ymm10, ymm3
vsubpd ymm0, ymm0, ymm5
vmovapd [rdi+0], ymm10
vmovapd [rdi+160], ymm15
vfmsub213pd ymm13, ymm12, ymm9
vaddpd ymm14, ymm14, ymm13
vaddpd ymm15, ymm2, ymm14
vmovapd [rdi+96], ymm0
vsubpd ymm2, ymm15, ymm2
vfmsub231pd ymm9, ymm15, ymm12
vsubpd ymm14, ymm14, ymm2
vmovapd [rdi+128], ymm9
vmovapd [rdi+64], ymm14
