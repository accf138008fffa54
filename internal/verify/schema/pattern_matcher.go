package schema

import (
	"fmt"
	"regexp/syntax"
	"slices"
)

const stateWordBits = 64

// stateSet has a bit for each state of a matcher. State 0 is the start, and each other one follows one element of the pattern.
type stateSet [maxPatternSize/stateWordBits + 1]uint64

func (s *stateSet) addState(state int) { s[state/stateWordBits] |= 1 << (state % stateWordBits) }

func (s *stateSet) intersects(other *stateSet, wordCount int) bool {
	for index := range wordCount {
		if s[index]&other[index] != 0 {
			return true
		}
	}
	return false
}

func (s *stateSet) addSet(other *stateSet, wordCount int) {
	for index := range wordCount {
		s[index] |= other[index]
	}
}

// transition leads from each state of sources to each of targets.
type transition struct{ sources, targets stateSet }

// runeClass holds the states whose elements match the same runes as instruction.
type runeClass struct {
	instruction *syntax.Inst
	states      stateSet
}

// matcher is a bit-parallel position automaton. The regexp package advances each active state separately, and a
// value can keep all states of a count active, which takes far longer than the work that Pattern.Size charges.
// Here a count takes one shift for 64 states.
type matcher struct {
	// wordCount is the number of words in use in each stateSet.
	wordCount int
	// shifted holds each state that leads to the next one. transitions holds all other edges.
	shifted     stateSet
	transitions []transition
	classes     []runeClass
	accepting   stateSet
}

// newMatcher takes the program of a pattern that consists of at most maxPatternSize elements of patternToken.
func newMatcher(program *syntax.Prog) *matcher {
	m, classIndexes := &matcher{}, map[string]int{}
	// states is indexed by instruction, and nextInstructions by state.
	states, nextInstructions := make([]int, len(program.Inst)), []uint32{uint32(program.Start)}
	for index := range program.Inst {
		switch instruction := &program.Inst[index]; instruction.Op {
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			states[index], nextInstructions = len(nextInstructions), append(nextInstructions, instruction.Out)
			key := fmt.Sprint(instruction.Rune, instruction.Arg) // Arg has the flag with which [Aa] compiles.
			if _, found := classIndexes[key]; !found {
				classIndexes[key], m.classes = len(m.classes), append(m.classes, runeClass{instruction: instruction})
			}
			m.classes[classIndexes[key]].states.addState(states[index])
		default:
		}
	}
	m.wordCount = (len(nextInstructions) + stateWordBits - 1) / stateWordBits
	for state, next := range nextInstructions {
		var flags syntax.EmptyOp
		if state == 0 {
			flags = syntax.EmptyBeginText
		}
		var targets stateSet
		for index := range findEpsilonClosure(program, next, flags) {
			if target := states[index]; target == state+1 {
				m.shifted.addState(state)
			} else if target != 0 {
				targets.addState(target)
			}
		}
		m.addTransition(state, targets)
		for index := range findEpsilonClosure(program, next, flags|syntax.EmptyEndText) {
			if program.Inst[index].Op == syntax.InstMatch {
				m.accepting.addState(state)
			}
		}
	}
	return m
}

func (m *matcher) addTransition(source int, targets stateSet) {
	index := slices.IndexFunc(m.transitions, func(other transition) bool { return other.targets == targets })
	if index < 0 {
		index, m.transitions = len(m.transitions), append(m.transitions, transition{targets: targets})
	}
	m.transitions[index].sources.addState(source)
}

// findEpsilonClosure returns the instructions that start reaches without input, at a position where the assertions in flags hold.
func findEpsilonClosure(program *syntax.Prog, start uint32, flags syntax.EmptyOp) map[uint32]bool {
	closure := map[uint32]bool{}
	for pending := []uint32{start}; len(pending) > 0; pending = pending[1:] {
		if closure[pending[0]] {
			continue
		}
		closure[pending[0]] = true
		switch instruction := &program.Inst[pending[0]]; instruction.Op {
		case syntax.InstAlt, syntax.InstAltMatch:
			pending = append(pending, instruction.Out, instruction.Arg)
		case syntax.InstCapture, syntax.InstNop:
			pending = append(pending, instruction.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(instruction.Arg)&^flags == 0 {
				pending = append(pending, instruction.Out)
			}
		default:
		}
	}
	return closure
}

// matchText reports whether the pattern matches all of text.
func (m *matcher) matchText(text []byte) bool {
	active := stateSet{1}
	for _, character := range string(text) {
		var next, matching stateSet
		for index := range m.transitions {
			if current := &m.transitions[index]; active.intersects(&current.sources, m.wordCount) {
				next.addSet(&current.targets, m.wordCount)
			}
		}
		for index := range m.classes {
			if class := &m.classes[index]; class.instruction.MatchRune(character) {
				matching.addSet(&class.states, m.wordCount)
			}
		}
		var carry, union uint64
		for index := range m.wordCount {
			shifted := active[index] & m.shifted[index]
			active[index] = (next[index] | shifted<<1 | carry) & matching[index]
			carry, union = shifted>>(stateWordBits-1), union|active[index]
		}
		if union == 0 {
			return false
		}
	}
	return active.intersects(&m.accepting, m.wordCount)
}
