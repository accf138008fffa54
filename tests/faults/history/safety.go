package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
)

// checkOneHistory requires one state root and one timestamp at each height, timestamps that increase
// with the height, and one write at each position of a block.
func (c *checker) checkOneHistory() {
	roots, blocks := map[uint64]uint64{}, map[uint64]*Call{}
	addBlock := func(call *Call) {
		if other := blocks[call.Height]; other != nil && other.BlockTime != call.BlockTime {
			c.addViolation(RuleOneHistory, call.Start, call.End, "height %d has the timestamps %d and %d", call.Height, other.BlockTime, call.BlockTime)
		}
		blocks[call.Height] = call
	}
	for _, read := range c.answers {
		if root, found := roots[read.Height]; found && root != read.StateRoot {
			c.addViolation(RuleOneHistory, read.Start, read.End, "height %d has the state roots %x and %x", read.Height, root, read.StateRoot)
		}
		roots[read.Height] = read.StateRoot
		addBlock(&read.Call)
	}
	for index, write := range c.applied {
		if index > 0 && compareExecutionOrder(c.applied[index-1], write) == 0 {
			c.addViolation(RuleOneHistory, write.Start, write.End, "two writes have position %d at height %d", write.Position, write.Height)
		}
		addBlock(&write.Call)
	}
	heights := slices.Sorted(maps.Keys(blocks))
	for index := 1; index < len(heights); index++ {
		if previous, next := blocks[heights[index-1]], blocks[heights[index]]; next.BlockTime <= previous.BlockTime {
			c.addViolation(RuleOneHistory, next.Start, next.End, "height %d has timestamp %d, expected more than %d of height %d", next.Height, next.BlockTime, previous.BlockTime, previous.Height)
		}
	}
}

// checkReceipts requires a final outcome for each write, no rejection that the workload does not
// cause, and no receipt at a height that was certified before the write existed.
func (c *checker) checkReceipts() {
	for index := range c.Writes {
		write := &c.Writes[index]
		c.report.Outcomes[write.Outcome]++
		switch write.Outcome {
		case Applied:
			if height := c.seen.getHeightBefore(write.Start); write.Height <= height {
				c.addViolation(RuleReceipt, write.Start, write.End, "a receipt has height %d, but height %d was seen before the write began", write.Height, height)
			}
		case NotSent, "expired", "superseded":
		default:
			c.addViolation(RuleReceipt, write.Start, write.End, "write %+v of client %s has the outcome %q (call error %q)", write.Write, write.Client, write.Outcome, write.Error)
		}
	}
}

// buildModel returns the model that holds exactly the writes that have a receipt.
func (c *checker) buildModel() *reference.Model {
	model := reference.NewModel(c.base)
	for _, write := range c.applied {
		c.dataset.ApplyWrite(model, write.Height, int64(write.BlockTime), write.Write)
	}
	return model
}

// listDifferences names the parts in which the answer of read differs from the model's at height.
func listDifferences(model *reference.Model, read *Read, height uint64) []string {
	query := read.Request.Query()
	query.Limit++
	entries := model.ReadFeed(height, query).Entries
	differences := read.Digest.ListDifferences(reference.ComputeDigest(entries[:min(len(entries), read.Request.PageSize)]))
	if hasMore := len(entries) > read.Request.PageSize; hasMore != read.HasMore {
		differences = append(differences, "the end of the timeline")
	}
	return differences
}

// checkAnswers compares every answer with the model.
func (c *checker) checkAnswers(model *reference.Model) {
	for _, read := range c.answers {
		if read.IsDelta {
			c.report.DeltaCount++
		}
		if differences := listDifferences(model, read, read.Height); len(differences) > 0 {
			c.addViolation(RuleAnswer, read.Start, read.End, "client %s accepted an answer to %+v at height %d that differs from the model in %q", read.Client, read.Request, read.Height, differences)
		}
	}
}

// checkHonestProofs requires that only a lying endpoint sends a response that fails verification.
func (c *checker) checkHonestProofs() {
	for _, invalid := range c.InvalidResponses {
		if !slices.ContainsFunc(c.Faults, func(fault Fault) bool {
			return fault.LyingEndpoint == invalid.Endpoint && fault.Start <= invalid.Time && invalid.Time <= fault.End.Add(maxCallDuration)
		}) {
			c.addViolation(RuleHonestProof, invalid.Time, invalid.Time, "client %s refused a response of the honest endpoint %s: %s", invalid.Client, invalid.Endpoint, invalid.Error)
		}
	}
}

// checkDurability requires that the final documents are the initial ones with every applied write,
// and with no other.
func (c *checker) checkDurability() {
	if c.Audit == nil {
		return
	}
	isWritten := map[string]bool{}
	for _, write := range slices.Backward(c.applied) {
		effect := computeEffect(c.dataset, c.base, write.Write)
		if isWritten[effect.key] {
			continue
		}
		isWritten[effect.key] = true
		final, isChanged := c.Audit.Changes[effect.key]
		if !isChanged {
			final = effect.initial
		}
		if final != effect.written {
			c.addViolation(RuleDurability, write.Start, write.End, "%s is finally %q, expected %q from the write at height %d", effect.key, final, effect.written, write.Height)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(c.Audit.Changes)) {
		if !isWritten[key] {
			c.addViolation(RuleDurability, c.Audit.Time, c.Audit.Time, "%s changed, but no write to it has a receipt", key)
		}
	}
	c.report.AuditedCount = len(isWritten)
}

// checkFreshness measures each answer's age from its block's proposal, or from when any client first saw that
// height or a greater one, if that is earlier. The time of a proposal is its timestamp, unless that is recorded as false.
func (c *checker) checkFreshness() {
	// A timestamp repeats only if its earlier blocks were not committed.
	proposalTimes := map[Time]Time{}
	for _, stamp := range c.FalseTimestamps {
		proposalTimes[stamp.BlockTime] = max(proposalTimes[stamp.BlockTime], min(stamp.Proposed, stamp.BlockTime.Add(maxTimestampLag)))
	}
	for _, read := range c.answers {
		age := read.End.Sub(read.BlockTime)
		if age < -maxTimestampLead {
			c.addViolation(RuleFreshness, read.Start, read.End, "client %s accepted height %d, which is dated %v in the future", read.Client, read.Height, -age)
		}
		firstSeen := c.seen.findFirstAtHeight(read.Height).End
		age = read.End.Sub(min(cmp.Or(proposalTimes[read.BlockTime], read.BlockTime), firstSeen))
		if age > read.MaxAge+deliveryAllowance {
			c.addViolation(RuleFreshness, read.Start, read.End, "client %s accepted height %d at age %v, expected at most %v", read.Client, read.Height, age, read.MaxAge)
		}
		c.report.RootAge.add(age)
	}
}

// checkSessionHeights requires that an answer is not below any answer or receipt that its session
// had when the read began.
func (c *checker) checkSessionHeights() {
	callsBySession := map[int][]*Call{}
	for _, call := range c.listSuccessfulCalls() {
		callsBySession[call.Session] = append(callsBySession[call.Session], call)
	}
	logs := map[int]heightLog{}
	for session, calls := range callsBySession {
		logs[session] = newHeightLog(calls)
	}
	for _, read := range c.answers {
		if height := logs[read.Session].getHeightBefore(read.Start); read.Height < height {
			c.addViolation(RuleSessionRead, read.Start, read.End, "session %d of client %s went from height %d to %d", read.Session, read.Client, height, read.Height)
		}
	}
}

// checkSessionWriteOrder requires that no write executes after a write to the same document that its
// session began later.
func (c *checker) checkSessionWriteOrder() {
	type target struct {
		session int
		key     string
	}
	latestStarts := map[target]Time{}
	for _, write := range c.applied {
		written := target{write.Session, computeEffect(c.dataset, c.base, write.Write).key}
		if write.Signed < latestStarts[written] {
			c.addViolation(RuleSessionWrite, write.Start, write.End, "a write of session %d to %s executed at height %d, after one that began at %v", write.Session, written.key, write.Height, latestStarts[written])
		}
		latestStarts[written] = max(latestStarts[written], write.Start)
	}
}

// checkMinority requires that a write that begins while its replicas lack a quorum is not
// acknowledged until they have one again.
func (c *checker) checkMinority() {
	for _, fault := range c.Faults {
		if !fault.IsQuorumLost && len(fault.Isolated) == 0 {
			continue
		}
		for index := range c.Writes {
			write := &c.Writes[index]
			if write.Start < fault.Injected || write.Start > fault.Healing || !fault.IsQuorumLost && !slices.Contains(fault.Isolated, write.Replica) {
				continue
			}
			c.report.MinorityWriteCount++
			if write.isAcknowledged() && write.End < fault.Healing {
				c.addViolation(RuleMinority, write.Start, write.End, "client %s got a receipt at height %d from replicas without a quorum", write.Client, write.Height)
			}
		}
	}
}
