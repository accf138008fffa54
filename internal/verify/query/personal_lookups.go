package query

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A personal lookup, such as that of the viewer's like, has a parameter in its key, and nothing depends on its rows. No
// other node reads its tree. So the proofs of two queries that differ only in that parameter differ only in that tree, and
// a replica can reuse the rest. No client runs this file.

// markPersonalSteps marks the personal lookups of one tree.
func markPersonalSteps(steps []*joinStep) {
	isCandidate := func(step *joinStep) bool {
		return step.isIndependent && step.tiersTree == "" && len(step.children) == 0 &&
			slices.ContainsFunc(step.equalities, func(c *condition) bool { return c.parameter != nil })
	}
	first := slices.IndexFunc(steps, func(candidate *joinStep) bool {
		return !slices.ContainsFunc(steps, func(step *joinStep) bool { return step.index == candidate.index && !isCandidate(step) })
	})
	for _, step := range steps {
		step.isPersonal = first >= 0 && step.index == steps[first].index
	}
}

// IsShareable reports whether the other functions of this file apply to the plan.
func (p *Plan) IsShareable() bool { return p.joinSteps != nil }

// GetPersonalTree returns the tree of the personal lookups, or "" if there are none.
func (p *Plan) GetPersonalTree() string {
	if index := slices.IndexFunc(p.joinSteps, func(step *joinStep) bool { return step.isPersonal }); index >= 0 {
		return p.joinSteps[index].index.Tree
	}
	return ""
}

// AppendSharedArguments appends all that the bound arguments and the request for a compact proof decide of a proof outside the personal tree.
func (e *Executor) AppendSharedArguments(destination []byte) []byte {
	destination = binary.AppendUvarint(binary.AppendUvarint(destination, uint64(e.pageLimit)), e.pageOffset)
	destination = strconv.AppendBool(destination, e.TierReader != nil)
	for _, step := range e.plan.joinSteps {
		for _, conditions := range [...][]*condition{step.equalities, step.bounds} {
			for _, c := range conditions {
				constants := e.getConstants(c)
				if destination = append(destination, byte(len(constants))); len(constants) > 0 && !step.isPersonal {
					destination = codec.AppendPrefixed(destination, constants[0])
				}
			}
		}
	}
	return destination
}

// AppendPersonalKeys appends the keys of the personal lookups, without their constants. It requires that the last call
// was Prove with a trie.StreamingReader.
func (e *Executor) AppendPersonalKeys(destination []byte) []byte {
	for _, step := range e.plan.joinSteps {
		if state := &e.joinProver.states[step.number]; step.isPersonal {
			destination = binary.AppendUvarint(destination, uint64(len(state.pending)))
			for _, key := range state.pending {
				destination = codec.AppendPrefixed(destination, e.joinProver.getKey(key)[len(state.prefix):])
			}
		}
	}
	return destination
}

// ProvePersonalLookups makes reader select what Prove selects in the personal tree for the bound query. personalKeys
// comes from a query with the same plan, cursor and shared arguments, on the same state.
func (e *Executor) ProvePersonalLookups(personalKeys []byte, reader trie.Reader) error {
	suffixes := codec.NewReader(personalKeys)
	for _, step := range e.plan.joinSteps {
		if !step.isPersonal {
			continue
		}
		prefix, _ := e.buildPrefix(step) // A step without a prefix has no keys.
		e.keys = e.keys[:0]
		for range suffixes.ReadUvarint() {
			start := len(e.arena)
			e.arena = append(append(e.arena, prefix...), suffixes.ReadPrefixed("key", len(personalKeys))...)
			e.keys = append(e.keys, e.getStored(start))
		}
		if err := reader.Include(step.index.Tree, e.keys, step.parts); err != nil {
			return err
		}
	}
	return suffixes.Finish()
}
