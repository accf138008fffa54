package state

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// errCheckLimit ends a group that may fit a later block.
var errCheckLimit = fmt.Errorf("%w for the pattern matches and key validations of a block", errWorkLimit)

// checkCache holds the results of a block's pattern matches and key validations. Other work costs time mainly in
// the commit, but these also in a discarded group. So each runs once, and all groups share one limit for them.
type checkCache struct {
	results            map[checkInput]error
	remainingWorkBytes int
}

// checkInput has no pattern if value is a public key.
type checkInput struct {
	pattern *schema.Pattern
	value   string
}

// runCheck returns the result of check, which must depend only on input. The caller has added at least workBytes to
// the group's work, so the first write of a block never gets errCheckLimit. The result is nil if the group has failed or the write is over its allowance.
func (e *execution) runCheck(input checkInput, workBytes int, check func() error) error {
	result, isCached := e.checks.results[input]
	if isCached || e.err != nil || e.meter.isWriteOverAllowance() {
		return result
	}
	if e.rules >= RulesVersion3 && workBytes > e.checks.remainingWorkBytes && !e.mayExceedCheckLimit {
		e.recordError(errCheckLimit)
		return nil
	}
	result = check()
	// The limit also bounds the memory of the cache under earlier rules.
	if e.checks.remainingWorkBytes -= workBytes; e.checks.remainingWorkBytes >= 0 {
		e.checks.results[input] = result
	}
	return result
}

func (e *execution) checkPattern(pattern *schema.Pattern, value schema.Value) error {
	workBytes, check := pattern.Size*len(value), pattern.Check
	if e.rules < RulesVersion3 {
		check = pattern.CheckWithRegexp
	}
	e.addTicks(workBytes * (patternStepTicks - 1))
	if e.addWorkBytes(workBytes); len(value) == 0 {
		return check(value) // checkInput does not distinguish an absent value from an empty one.
	}
	// With this divisor, the matches of a block within its work limit never reach the limit of the checks.
	return e.runCheck(checkInput{pattern, string(value)}, workBytes/BlockWorkFactor, func() error { return check(value) })
}

func (e *execution) validateKey(key write.PublicKey) error {
	e.addTicks(keyTicks)
	// The work of an account's signing keys also covers its recovery key.
	return e.runCheck(checkInput{value: string(key[:])}, keyValidationWork*WorkUnitBytes/2, key.Validate)
}
