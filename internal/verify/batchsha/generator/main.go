// Command generator writes the assembly of package batchsha to the file that its argument names.
package main

import (
	"math/big"
	"sort"

	"github.com/proofjoin/proofjoin/internal/asmgen"
)

// The layout of batchsha.lane.
const blocksOffset, inputOffset, outputOffset, laneBytes = 0, 8, 16, 24

const roundCount = 64

func main() { asmgen.WriteOutput(generateAssembly()) }

type assembly struct{ asmgen.Assembly }

func (a *assembly) emitData(name string, words []uint32) {
	a.EmitLine("")
	for index, word := range words {
		a.EmitLine("DATA %s<>+%d(SB)/4, $0x%08x", name, 4*index, word)
	}
	a.EmitLine("GLOBL %s<>(SB), RODATA|NOPTR, $%d", name, 4*len(words))
}

func generateAssembly() []byte {
	var a assembly
	a.EmitLine(asmgen.Header)
	a.emitData("roundConstants", computeRoundConstants())
	a.emitData("byteSwap", []uint32{0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f})
	laneKernel{&a, "Z", 16}.emitKernel("compressAVX512")
	laneKernel{&a, "Y", 8}.emitKernel("compressAVX512VL")
	a.emitSHANIKernel("compressSHANIPair", 2)
	a.emitSHANIKernel("compressSHANISingle", 1)
	a.EmitLine("\n// func readCPUID(leaf uint32) (eax, ebx uint32)\nTEXT ·readCPUID(SB), NOSPLIT, $0-16")
	for _, instruction := range []string{"MOVL leaf+0(FP), AX", "XORL CX, CX", "CPUID", "MOVL AX, eax+8(FP)", "MOVL BX, ebx+12(FP)", "RET"} {
		a.Emit("%s", instruction)
	}
	return a.Bytes()
}

// computeRoundConstants returns the first 32 bits of the fractions of the cube roots of the first primes.
func computeRoundConstants() (constants []uint32) {
	for number := int64(2); len(constants) < roundCount; number++ {
		if !big.NewInt(number).ProbablyPrime(0) {
			continue
		}
		scaled := new(big.Int).Lsh(big.NewInt(number), 3*32)
		firstAbove := sort.Search(1<<36, func(root int) bool {
			return new(big.Int).Exp(big.NewInt(int64(root)), big.NewInt(3), nil).Cmp(scaled) > 0
		})
		constants = append(constants, uint32(firstAbove-1))
	}
	return constants
}
