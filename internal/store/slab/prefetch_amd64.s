#include "textflag.h"

// func PrefetchRange(start Address, byteCount int)
TEXT ·PrefetchRange(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX
loop:
	PREFETCHT1 (AX)
	ADDQ $64, AX
	CMPQ AX, BX
	JCS  loop
	RET

// func PrefetchLines(addresses []Address)
TEXT ·PrefetchLines(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), AX
	MOVQ addresses_len+8(FP), BX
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

// func prefetchLine(address Address)
TEXT ·prefetchLine(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	RET
