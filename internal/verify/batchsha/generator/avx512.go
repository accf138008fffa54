package main

import (
	"fmt"
	"regexp"

	"github.com/proofjoin/proofjoin/internal/asmgen"
)

// laneKernel keeps one word of all its messages in each register.
type laneKernel struct {
	*assembly
	// prefix starts the name of a register of laneCount words.
	prefix    string
	laneCount int
}

// emitVector is Emit for an instruction that names its registers as Z0 to Z31, whatever their width.
func (k laneKernel) emitVector(format string, arguments ...any) {
	k.Emit("%s", registerPattern.ReplaceAllString(fmt.Sprintf(format, arguments...), k.prefix+"$1"))
}

var registerPattern = regexp.MustCompile(`\bZ(\d+)\b`)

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

// emitQuarterLoads loads 16 bytes of each message into each four registers, so that transposeWords completes their transposition.
// The messages are at the pointers at fieldOffset of the lanes, plus index, which is empty or an operand's index.
func (k laneKernel) emitQuarterLoads(registers []string, fieldOffset int, index string) {
	for lane := range k.laneCount {
		k.Emit("MOVQ %d(DI), AX", lane*laneBytes+fieldOffset)
		for quarter := range len(registers) / 4 {
			if register := registers[4*quarter+lane%4]; lane < 4 {
				k.Emit("VBROADCASTI32X4 %d(AX)%s, %s", 16*quarter, index, register)
			} else {
				k.Emit("VINSERTI32X4 $%d, %d(AX)%s, %s, %s", lane/4, 16*quarter, index, register, register)
			}
		}
	}
}

func (k laneKernel) emitByteSwaps(registers []string) {
	for _, register := range registers {
		k.emitVector("VPSHUFB Z13, %s, %s", register, register)
	}
}

// emitKernel names registers by their 512-bit forms. Z0 to Z8 are the state and its spare, Z9 to Z12 are
// temporary, Z13 is the byte swap, and Z15 to Z31 are the schedule and its spare. DI points to the lanes, SI is the offset of the
// block, CX the number of blocks left, R8 the round constants, and R9 the state before the block.
func (k laneKernel) emitKernel(name string) {
	k.EmitLine("\n// func %[1]s(lanes *[%[2]d]lane, blockCount int)\nTEXT ·%[1]s(SB), 0, $576-16", name, k.laneCount)
	k.Emit("MOVQ lanes+0(FP), DI")
	k.Emit("MOVQ blockCount+8(FP), CX")
	k.Emit("XORQ SI, SI")
	k.Emit("LEAQ roundConstants<>(SB), R8")
	k.Emit("LEAQ 63(SP), R9")
	k.Emit("ANDQ $-64, R9")
	k.emitVector("VBROADCASTI32X4 byteSwap<>(SB), Z13")
	state := k.newTransposer(asmgen.ListRegisters(k.prefix, 0, 8), k.prefix+"8")
	k.emitQuarterLoads(state.Registers, inputOffset, "")
	k.emitByteSwaps(state.Registers)
	state.transposeWords()

	k.EmitLine("\nblock:")
	for index, register := range state.Registers {
		k.Emit("VMOVDQA32 %s, %d(R9)", register, 64*index)
	}
	schedule := k.newTransposer(asmgen.ListRegisters(k.prefix, 16, 16), k.prefix+"15")
	holdsBlock := k.laneCount == len(schedule.Registers)
	if holdsBlock {
		for lane, register := range schedule.Registers {
			k.Emit("MOVQ %d(DI), AX", lane*laneBytes+blocksOffset)
			k.Emit("VMOVDQU32 (AX)(SI*1), %s", register)
		}
	} else {
		k.emitQuarterLoads(schedule.Registers, blocksOffset, "(SI*1)")
	}
	k.emitByteSwaps(schedule.Registers)
	if schedule.transposeWords(); holdsBlock {
		schedule.transposeQuarters()
	}
	for round := range roundCount {
		k.emitRound(round, state.Registers, schedule.Registers)
	}
	for index, register := range state.Registers {
		k.Emit("VPADDD %d(R9), %s, %s", 64*index, register, register)
	}
	k.Emit("ADDQ $64, SI")
	k.Emit("DECQ CX")
	k.Emit("JNZ block\n")

	k.emitByteSwaps(state.Registers)
	state.transposeWords()
	for lane := range k.laneCount {
		k.Emit("MOVQ %d(DI), AX", lane*laneBytes+outputOffset)
		for half := range 2 {
			k.Emit("VEXTRACTI32X4 $%d, %s, %d(AX)", lane/4, state.Registers[4*half+lane%4], 16*half)
		}
	}
	k.Emit("VZEROUPPER")
	k.Emit("RET")
}

// emitRound follows section 6.2.2 of FIPS 180-4. The variables a to h rotate through the registers of state.
func (k laneKernel) emitRound(round int, state, schedule []string) {
	getVariable := func(name rune) string { return state[(int(name-'a')-round)&7] }
	getWord := func(age int) string { return schedule[(round-age)&15] }
	addSigma := func(sum, source string, firstRotation, secondRotation int, thirdInstruction string, thirdCount int) {
		k.emitVector("VPRORD $%d, %s, Z9", firstRotation, source)
		k.emitVector("VPRORD $%d, %s, Z10", secondRotation, source)
		k.emitVector("%s $%d, %s, Z11", thirdInstruction, thirdCount, source)
		k.emitVector("VPTERNLOGD $%#x, Z11, Z10, Z9", xorTable)
		k.emitVector("VPADDD Z9, %s, %s", sum, sum)
	}
	word, sum := getWord(0), getVariable('h')
	addLogic := func(table int, first rune) {
		k.emitVector("VMOVDQA32 %s, Z12", getVariable(first))
		k.emitVector("VPTERNLOGD $%#x, %s, %s, Z12", table, getVariable(first+2), getVariable(first+1))
		k.emitVector("VPADDD Z12, %s, %s", sum, sum)
	}
	k.Emit("// Round %d.", round)
	if round >= 16 {
		addSigma(word, getWord(15), 7, 18, "VPSRLD", 3)
		k.Emit("VPADDD %s, %s, %s", getWord(7), word, word)
		addSigma(word, getWord(2), 17, 19, "VPSRLD", 10)
	}
	k.Emit("VPADDD.BCST %d(R8), %s, %s", 4*round, sum, sum)
	k.Emit("VPADDD %s, %s, %s", word, sum, sum)
	addLogic(chooseTable, 'e')
	addSigma(sum, getVariable('e'), 6, 11, "VPRORD", 25)
	k.Emit("VPADDD %s, %s, %s", sum, getVariable('d'), getVariable('d'))
	addLogic(majorityTable, 'a')
	addSigma(sum, getVariable('a'), 2, 13, "VPRORD", 22)
}
