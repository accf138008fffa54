// Package work defines the unit in which blocks meter execution. docs/metering.md has its prices and their calibration.
package work

// Units is an amount of execution. It is computed from what a write or a job does, so it is equal on all replicas.
// One unit takes about 1 µs of CPU on the machine of the calibration, with the state in memory.
type Units int64

// MaxAllowance bounds one allowance. It exceeds the work of any write that fits a block.
const MaxAllowance Units = 1 << 30

// Sum returns the total of amounts.
func Sum(amounts []Units) (total Units) {
	for _, amount := range amounts {
		total += amount
	}
	return total
}
