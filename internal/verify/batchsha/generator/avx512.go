package main

import "github.com/proofjoin/proofjoin/internal/asmgen"

const laneCount = 16

// The truth tables of VPTERNLOGD.
const xorTable, chooseTable, majorityTable = 0x96, 0xca, 0xe8

type transposer struct{ asmgen.Transposer }

func (a *assembly) newTransposer(registers []string, spare string) transposer {
	return transposer{asmgen.Transposer{Assembly: &a.Assembly, Registers: registers, Spare: spare}}
}

// transposeWords transposes the 4 by 4 words in each 128-bit quarter of each four registers.
func (t *transposer) transposeWords() {
	for index := 0; index < len(t.Registers); index += 4 {
		t.Interleave(index, index+1, "VPUNPCKLDQ", "VPUNPCKHDQ")
		t.Interleave(index+2, index+3, "VPUNPCKLDQ", "VPUNPCKHDQ")
		t.Interleave(index, index+2, "VPUNPCKLQDQ", "VPUNPCKHQDQ")
		t.Interleave(index+1, index+3, "VPUNPCKLQDQ", "VPUNPCKHQDQ")
		t.Registers[index+1], t.Registers[index+2] = t.Registers[index+2], t.Registers[index+1]
	}
}

// transposeQuarters completes the transposition of 16 registers after transposeWords.
func (t *transposer) transposeQuarters() {
	for index := range 4 {
		for _, pair := range [][2]int{{0, 4}, {8, 12}, {0, 8}, {4, 12}} {
			t.Interleave(index+pair[0], index+pair[1], "VSHUFI32X4 $0x88,", "VSHUFI32X4 $0xdd,")
		}
	}
}

func (a *assembly) emitByteSwaps(registers []string) {
	for _, register := range registers {
		a.Emit("VPSHUFB Z13, %s, %s", register, register)
	}
}

// emitAVX512Kernel keeps one word of all 16 messages in each register. Z0 to Z8 are the state and its spare, Z9 to Z12 are
// temporary, Z13 is the byte swap, and Z15 to Z31 are the schedule and its spare. DI points to the lanes, SI is the offset of the
// block, CX the number of blocks left, R8 the round constants, and R9 the state before the block.
func (a *assembly) emitAVX512Kernel() {
	a.EmitLine("\n// func compressAVX512(lanes *[16]lane, blockCount int)\nTEXT ·compressAVX512(SB), 0, $576-16")
	a.Emit("MOVQ lanes+0(FP), DI")
	a.Emit("MOVQ blockCount+8(FP), CX")
	a.Emit("XORQ SI, SI")
	a.Emit("LEAQ roundConstants<>(SB), R8")
	a.Emit("LEAQ 63(SP), R9")
	a.Emit("ANDQ $-64, R9")
	a.Emit("VBROADCASTI32X4 byteSwap<>(SB), Z13")
	state := a.newTransposer(asmgen.ListRegisters("Z", 0, 8), "Z8")
	for lane := range laneCount {
		a.Emit("MOVQ %d(DI), AX", lane*laneBytes+inputOffset)
		for half := range 2 {
			if register := state.Registers[4*half+lane%4]; lane < 4 {
				a.Emit("VBROADCASTI32X4 %d(AX), %s", 16*half, register)
			} else {
				a.Emit("VINSERTI32X4 $%d, %d(AX), %s, %s", lane/4, 16*half, register, register)
			}
		}
	}
	a.emitByteSwaps(state.Registers)
	state.transposeWords()

	a.EmitLine("\nblock:")
	for index, register := range state.Registers {
		a.Emit("VMOVDQA32 %s, %d(R9)", register, 64*index)
	}
	schedule := a.newTransposer(asmgen.ListRegisters("Z", 16, laneCount), "Z15")
	for lane, register := range schedule.Registers {
		a.Emit("MOVQ %d(DI), AX", lane*laneBytes+blocksOffset)
		a.Emit("VMOVDQU32 (AX)(SI*1), %s", register)
	}
	a.emitByteSwaps(schedule.Registers)
	schedule.transposeWords()
	schedule.transposeQuarters()
	for round := range roundCount {
		a.emitAVX512Round(round, state.Registers, schedule.Registers)
	}
	for index, register := range state.Registers {
		a.Emit("VPADDD %d(R9), %s, %s", 64*index, register, register)
	}
	a.Emit("ADDQ $64, SI")
	a.Emit("DECQ CX")
	a.Emit("JNZ block\n")

	a.emitByteSwaps(state.Registers)
	state.transposeWords()
	for lane := range laneCount {
		a.Emit("MOVQ %d(DI), AX", lane*laneBytes+outputOffset)
		for half := range 2 {
			a.Emit("VEXTRACTI32X4 $%d, %s, %d(AX)", lane/4, state.Registers[4*half+lane%4], 16*half)
		}
	}
	a.Emit("VZEROUPPER")
	a.Emit("RET")
}

// emitAVX512Round follows section 6.2.2 of FIPS 180-4. The variables a to h rotate through the registers of state.
func (a *assembly) emitAVX512Round(round int, state, schedule []string) {
	getVariable := func(name rune) string { return state[(int(name-'a')-round)&7] }
	getWord := func(age int) string { return schedule[(round-age)&15] }
	addSigma := func(sum, source string, firstRotation, secondRotation int, thirdInstruction string, thirdCount int) {
		a.Emit("VPRORD $%d, %s, Z9", firstRotation, source)
		a.Emit("VPRORD $%d, %s, Z10", secondRotation, source)
		a.Emit("%s $%d, %s, Z11", thirdInstruction, thirdCount, source)
		a.Emit("VPTERNLOGD $%#x, Z11, Z10, Z9", xorTable)
		a.Emit("VPADDD Z9, %s, %s", sum, sum)
	}
	word, sum := getWord(0), getVariable('h')
	addLogic := func(table int, first rune) {
		a.Emit("VMOVDQA32 %s, Z12", getVariable(first))
		a.Emit("VPTERNLOGD $%#x, %s, %s, Z12", table, getVariable(first+2), getVariable(first+1))
		a.Emit("VPADDD Z12, %s, %s", sum, sum)
	}
	a.Emit("// Round %d.", round)
	if round >= 16 {
		addSigma(word, getWord(15), 7, 18, "VPSRLD", 3)
		a.Emit("VPADDD %s, %s, %s", getWord(7), word, word)
		addSigma(word, getWord(2), 17, 19, "VPSRLD", 10)
	}
	a.Emit("VPADDD.BCST %d(R8), %s, %s", 4*round, sum, sum)
	a.Emit("VPADDD %s, %s, %s", word, sum, sum)
	addLogic(chooseTable, 'e')
	addSigma(sum, getVariable('e'), 6, 11, "VPRORD", 25)
	a.Emit("VPADDD %s, %s, %s", sum, getVariable('d'), getVariable('d'))
	addLogic(majorityTable, 'a')
	addSigma(sum, getVariable('a'), 2, 13, "VPRORD", 22)
}
