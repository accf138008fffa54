package state

import (
	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// AssignAllowances returns the first allowance of each of writes, which are in wire form and need not be valid.
func AssignAllowances(_ *schema.Schema, writes [][]byte) []work.Units {
	const writeUnits, operationUnits, bytesPerUnit = 50, 100, 128
	allowances := make([]work.Units, len(writes))
	for index, data := range writes {
		allowances[index] = writeUnits + work.Units(len(data)/bytesPerUnit)
		write.VisitOperations(data, func(write.Operation) { allowances[index] += operationUnits })
	}
	return allowances
}
