package main

import "github.com/proofjoin/proofjoin/internal/asmgen"

// stream has the registers of one message. SHA256RNDS2 takes the variables a to h in the two halves that are named here.
type stream struct {
	blocks, abef, cdgh string
	schedule           []string
}

// emitSHANIKernel interleaves one or two messages. A second one fills the latency of SHA256RNDS2. X0 is
// the implicit operand of that instruction, X13 is temporary, and X14 is the byte swap. The frame has the states before the block.
func (a *assembly) emitSHANIKernel(name string, streamCount int) {
	streams := []stream{{"SI", "X1", "X2", asmgen.ListRegisters("X", 3, 4)}, {"DX", "X7", "X8", asmgen.ListRegisters("X", 9, 4)}}[:streamCount]
	a.EmitLine("\n// func %s(lanes *[%d]lane, blockCount int)", name, streamCount)
	a.EmitLine("TEXT ·%s(SB), NOSPLIT, $%d-16", name, 32*streamCount)
	a.Emit("MOVQ lanes+0(FP), DI")
	a.Emit("MOVQ blockCount+8(FP), CX")
	a.Emit("LEAQ roundConstants<>(SB), R8")
	a.Emit("VMOVDQU byteSwap<>(SB), X14")
	for index, s := range streams {
		a.Emit("MOVQ %d(DI), %s", index*laneBytes+blocksOffset, s.blocks)
		a.Emit("MOVQ %d(DI), AX", index*laneBytes+inputOffset)
		a.Emit("VMOVDQU (AX), X13")
		a.Emit("VPUNPCKLQDQ 16(AX), X13, %s", s.abef)
		a.Emit("VPUNPCKHQDQ 16(AX), X13, %s", s.cdgh)
		a.emitReversals(s)
	}

	a.EmitLine("\nblock:")
	for index, s := range streams {
		a.Emit("VMOVDQU %s, %d(SP)", s.abef, 32*index)
		a.Emit("VMOVDQU %s, %d(SP)", s.cdgh, 32*index+16)
	}
	for group := range roundCount / 4 {
		for _, s := range streams {
			a.emitSHANIRounds(group, s)
		}
	}
	for index, s := range streams {
		a.Emit("VPADDD %d(SP), %s, %s", 32*index, s.abef, s.abef)
		a.Emit("VPADDD %d(SP), %s, %s", 32*index+16, s.cdgh, s.cdgh)
		a.Emit("ADDQ $64, %s", s.blocks)
	}
	a.Emit("DECQ CX")
	a.Emit("JNZ block\n")

	for index, s := range streams {
		a.emitReversals(s)
		a.Emit("MOVQ %d(DI), AX", index*laneBytes+outputOffset)
		a.Emit("VPUNPCKLQDQ %s, %s, X13", s.cdgh, s.abef)
		a.Emit("VMOVDQU X13, (AX)")
		a.Emit("VPUNPCKHQDQ %s, %s, X13", s.cdgh, s.abef)
		a.Emit("VMOVDQU X13, 16(AX)")
	}
	a.Emit("RET")
}

// emitReversals reverses the bytes of each half of the state, which converts between the order of a hash and that of SHA-NI.
func (a *assembly) emitReversals(s stream) {
	for _, register := range []string{s.abef, s.cdgh} {
		a.Emit("VPSHUFB X14, %s, %s", register, register)
		a.Emit("VPSHUFD $0x1b, %s, %s", register, register)
	}
}

// emitSHANIRounds emits the four rounds from 4*group on.
func (a *assembly) emitSHANIRounds(group int, s stream) {
	getWords := func(age int) string { return s.schedule[(group-age)&3] }
	words := getWords(0)
	a.Emit("// Rounds %d to %d.", 4*group, 4*group+3)
	if group < 4 {
		a.Emit("VMOVDQU %d(%s), %s", 16*group, s.blocks, words)
		a.Emit("VPSHUFB X14, %s, %s", words, words)
	} else {
		a.Emit("SHA256MSG1 %s, %s", getWords(3), words)
		a.Emit("VPALIGNR $4, %s, %s, X13", getWords(2), getWords(1))
		a.Emit("VPADDD X13, %s, %s", words, words)
		a.Emit("SHA256MSG2 %s, %s", getWords(1), words)
	}
	a.Emit("VPADDD %d(R8), %s, X0", 16*group, words)
	a.Emit("SHA256RNDS2 X0, %s, %s", s.abef, s.cdgh)
	a.Emit("VPSHUFD $0x0e, X0, X0")
	a.Emit("SHA256RNDS2 X0, %s, %s", s.cdgh, s.abef)
}
