#include "textflag.h"

// func prefetchLines(address uintptr, byteCount int)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX
loop:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	CMPQ AX, BX
	JCS  loop
	RET

// func prefetchHashes(addresses []uintptr)
TEXT ·prefetchHashes(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), AX
	MOVQ addresses_len+8(FP), BX
	LEAQ (AX)(BX*8), BX
	JMP  condition
loop:
	MOVQ (AX), CX
	PREFETCHT1 (CX)
	PREFETCHT1 31(CX)
	ADDQ $8, AX
condition:
	CMPQ AX, BX
	JCS  loop
	RET

// func prefetchToLevel2(address uintptr, byteCount int)
TEXT ·prefetchToLevel2(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX
loop:
	PREFETCHT1 (AX)
	ADDQ $64, AX
	CMPQ AX, BX
	JCS  loop
	RET
