package main

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"testing"
)

// This file proves the three arithmetic functions for all reduced inputs, by symbolic execution of their assembly. Samples
// cannot do that: a carry that one input in 2^40 loses passes every fuzzer.

const maxLimb = 1<<51 + 1<<15 - 1

// word is one lane of a register: an integer from minimum to maximum that equals the sum of each term's name times its
// coefficient. A name is an input limb, a product of two, or a quotient by a power of two. The empty name is 1.
type word struct {
	terms            map[string]*big.Int
	minimum, maximum *big.Int
}

func newWord(name string, minimum, maximum *big.Int) word {
	return word{map[string]*big.Int{name: big.NewInt(1)}, minimum, maximum}
}

func newConstant(value int64) word {
	return word{map[string]*big.Int{"": big.NewInt(value)}, big.NewInt(value), big.NewInt(value)}
}

func computePowerOfTwo(exponent uint) *big.Int { return new(big.Int).Lsh(big.NewInt(1), exponent) }

// addMultiple returns w + factor * other.
func (w word) addMultiple(other word, factor *big.Int) word {
	addProduct := func(base, value *big.Int) *big.Int { return new(big.Int).Add(base, new(big.Int).Mul(value, factor)) }
	if factor.Sign() < 0 {
		other.minimum, other.maximum = other.maximum, other.minimum
	}
	result := word{map[string]*big.Int{}, addProduct(w.minimum, other.minimum), addProduct(w.maximum, other.maximum)}
	for name, coefficient := range w.terms {
		result.terms[name] = coefficient
	}
	for name, coefficient := range other.terms {
		if result.terms[name] == nil {
			result.terms[name] = new(big.Int)
		}
		result.terms[name] = addProduct(result.terms[name], coefficient)
	}
	return result
}

func (w word) multiply(other word) word {
	result := newConstant(0)
	for name, coefficient := range w.terms {
		for otherName, otherCoefficient := range other.terms {
			term := newWord(strings.Trim(min(name, otherName)+"*"+max(name, otherName), "*"), new(big.Int), new(big.Int))
			result = result.addMultiple(term, new(big.Int).Mul(coefficient, otherCoefficient))
		}
	}
	return word{result.terms, new(big.Int).Mul(w.minimum, other.minimum), new(big.Int).Mul(w.maximum, other.maximum)}
}

// splitBits returns the low bitCount bits of w, and the others. Equal words give quotients of equal names.
func (w word) splitBits(bitCount uint) (remainder, quotient word) {
	if w.maximum.BitLen() <= int(bitCount) {
		return w, newConstant(0)
	}
	divisor := computePowerOfTwo(bitCount)
	quotient = newWord(fmt.Sprintf("(%v>>%d)", w.terms, bitCount), new(big.Int), new(big.Int).Rsh(w.maximum, bitCount))
	return word{w.addMultiple(quotient, new(big.Int).Neg(divisor)).terms, new(big.Int), new(big.Int).Sub(divisor, big.NewInt(1))}, quotient
}

// symbolicState maps each operand, a register or an address, to its word.
type symbolicState map[string]word

func formatLimbAddress(pointer string, elementIndex, limbIndex int) string {
	return fmt.Sprintf("%d(%s)", elementIndex*elementBytes+limbIndex*vectorBytes, pointer)
}

// addInput declares a reduced element in memory, and returns its value.
func (s symbolicState) addInput(t *testing.T, pointer string, elementIndex int) word {
	for index := range limbCount {
		address := formatLimbAddress(pointer, elementIndex, index)
		s[address] = newWord(address, new(big.Int), big.NewInt(maxLimb))
	}
	return s.readElement(t, pointer, elementIndex)
}

// readElement returns the value of an element in memory, and fails unless it is reduced.
func (s symbolicState) readElement(t *testing.T, pointer string, elementIndex int) word {
	value := newConstant(0)
	for index := range limbCount {
		limb := s.readOperand(t, formatLimbAddress(pointer, elementIndex, index), 52)
		if limb.maximum.Cmp(big.NewInt(maxLimb)) > 0 {
			t.Fatalf("limb %d at %s can be %#x, expected at most %#x", index, pointer, limb.maximum, maxLimb)
		}
		value = value.addMultiple(limb, computePowerOfTwo(uint(51*index)))
	}
	return value
}

// readOperand fails unless the operand is initialized, is not negative, and fits in bitCount bits.
func (s symbolicState) readOperand(t *testing.T, operand string, bitCount int) word {
	if value, err := strconv.ParseInt(strings.TrimPrefix(operand, "$"), 0, 64); err == nil {
		return newConstant(value)
	}
	value, isInitialized := s[operand]
	if !isInitialized || value.minimum.Sign() < 0 || value.maximum.BitLen() > bitCount {
		t.Fatalf("%s ranges from %#x to %#x, expected an unsigned value of %d bits", operand, value.minimum, value.maximum, bitCount)
	}
	return value
}

// executeBody runs the instructions that emitBody emits, with one iteration of a loop.
func (s symbolicState) executeBody(t *testing.T, emitBody func(*assembly)) {
	var a assembly
	emitBody(&a)
	for line := range strings.Lines(a.String()) {
		fields := strings.Fields(strings.ReplaceAll(line, ",", ""))
		read := func(index, bitCount int) word { return s.readOperand(t, fields[index], bitCount) }
		target := fields[len(fields)-1]
		switch instruction := fields[0]; {
		case instruction == "loop:" || instruction == "DECQ" || instruction == "JGT":
		case instruction == "MOVQ" || instruction == "VPBROADCASTQ" || instruction == "VMOVDQU64":
			s[target] = read(1, 64)
		case instruction == "VPXORQ" && fields[1] == fields[2]:
			s[target] = newConstant(0)
		case instruction == "VPADDQ":
			s[target] = read(2, 64).addMultiple(read(1, 64), big.NewInt(1))
		case instruction == "VPSUBQ":
			s[target] = read(2, 64).addMultiple(read(1, 64), big.NewInt(-1))
		case instruction == "VPSLLQ":
			s[target] = read(2, 64).multiply(newConstant(1 << read(1, 6).maximum.Uint64()))
		case instruction == "VPSRLQ":
			_, s[target] = read(2, 64).splitBits(uint(read(1, 6).maximum.Uint64()))
		case instruction == "VPANDQ" && read(1, 51).minimum.Int64() == 1<<51-1:
			s[target], _ = read(2, 64).splitBits(51)
		case instruction == "VPMADD52LUQ" || instruction == "VPMADD52HUQ":
			half, high := read(1, 52).multiply(read(2, 52)).splitBits(52)
			if instruction == "VPMADD52HUQ" {
				half = high
			}
			s[target] = read(3, 64).addMultiple(half, big.NewInt(1))
		default:
			t.Fatalf("the instruction %q has no symbolic model", line)
		}
	}
}

// checkCongruent requires each coefficient of actual - expected to be a multiple of p.
func checkCongruent(t *testing.T, actual, expected word) {
	t.Helper()
	prime := new(big.Int).Sub(computePowerOfTwo(255), big.NewInt(19))
	for name, coefficient := range actual.addMultiple(expected, big.NewInt(-1)).terms {
		if new(big.Int).Mod(coefficient, prime).Sign() != 0 {
			t.Fatalf("the result differs by %#x times the term %.200q, expected a multiple of p", coefficient, name)
		}
	}
}

func TestMultiplyIsCorrectForAllReducedInputs(t *testing.T) {
	state := symbolicState{}
	a, b := state.addInput(t, "SI", 0), state.addInput(t, "DX", 0)
	state.executeBody(t, (*assembly).emitMultiply)
	checkCongruent(t, state.readElement(t, "DI", 0), a.multiply(b))
}

func TestSquarePairIsCorrectForAllReducedInputs(t *testing.T) {
	state := symbolicState{}
	inputs := []word{state.addInput(t, "SI", 0), state.addInput(t, "SI", 1)}
	state.executeBody(t, (*assembly).emitSquarePair)
	for index, input := range inputs {
		checkCongruent(t, state.readElement(t, "DI", index), input.multiply(input))
	}
}

func TestAddAndSubtractIsCorrectForAllReducedInputs(t *testing.T) {
	state := symbolicState{}
	a, b := state.addInput(t, "DX", 0), state.addInput(t, "CX", 0)
	state.executeBody(t, (*assembly).emitAddAndSubtract)
	checkCongruent(t, state.readElement(t, "DI", 0), a.addMultiple(b, big.NewInt(1)))
	checkCongruent(t, state.readElement(t, "SI", 0), a.addMultiple(b, big.NewInt(-1)))
}
