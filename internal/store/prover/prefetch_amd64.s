#include "textflag.h"

// Both functions load into the second-level cache, which admits more misses at once than the first.

// func prefetchAddresses(addresses *uintptr, count uint)
TEXT ·prefetchAddresses(SB), NOSPLIT, $0-16
	MOVQ addresses+0(FP), AX
	MOVQ count+8(FP), BX
	LEAQ (AX)(BX*8), BX
	JMP  condition
loop:
	MOVQ (AX), CX
	PREFETCHT1 (CX)
	ADDQ $8, AX
condition:
	CMPQ AX, BX
	JCS  loop
	RET

// func prefetchRange(address uintptr, byteCount int)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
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
