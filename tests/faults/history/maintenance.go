package history

import (
	"cmp"
	"slices"
	"strings"
)

// AccountDeletion is the deletion of an account whose documents no recorded feed shows.
type AccountDeletion struct {
	// Account is part of the key of each of its documents, and of no other.
	Account string `json:"account"`
	Start   Time   `json:"start"`
	End     Time   `json:"end"`
	// Height is that of the write that deleted the account.
	Height uint64 `json:"height"`
	// DocumentCount includes the documents of the account's writes that raced with that one. LastWriteHeight is
	// the greatest height at which one of those applied.
	DocumentCount   int           `json:"document_count"`
	LastWriteHeight uint64        `json:"last_write_height"`
	Reads           []AccountRead `json:"reads"`
}

// The values of AccountRead.State other than "".
const (
	DeletionRunning = "running"
	DeletionDone    = "done"
)

// AccountRead is one answer about an account.
type AccountRead struct {
	Height uint64 `json:"height"`
	State  string `json:"state,omitempty"`
	// Present and Absent name the indexes, embedded values and pins that show a document of the account, and those that show none.
	Present []string `json:"present,omitempty"`
	Absent  []string `json:"absent,omitempty"`
}

// IndexRead is one answer that lists the same documents by an index that a schema change has built, and by one
// that has always existed. The lists are given as hashes.
type IndexRead struct {
	Time     Time   `json:"time"`
	Height   uint64 `json:"height"`
	Built    string `json:"built"`
	Existing string `json:"existing"`
}

// checkAccountDeletions requires that an account is whole until its deletion, writes nothing after it, and has
// no document from the first height at which the deletion is done.
func (c *checker) checkAccountDeletions() {
	for _, deletion := range c.AccountDeletions {
		addViolation := func(format string, arguments ...any) {
			c.addViolation(RuleAccountDeletion, deletion.Start, deletion.End, "account %s, deleted at height %d, "+format,
				append([]any{deletion.Account, deletion.Height}, arguments...)...)
		}
		if deletion.LastWriteHeight > deletion.Height {
			addViolation("wrote at height %d", deletion.LastWriteHeight)
		}
		var doneHeight uint64
		for _, read := range slices.SortedFunc(slices.Values(deletion.Reads), func(a, b AccountRead) int { return cmp.Compare(a.Height, b.Height) }) {
			if read.State == DeletionDone {
				doneHeight = cmp.Or(doneHeight, read.Height)
			}
			switch isDeleted := read.Height >= deletion.Height; {
			case isDeleted != (read.State != "") || doneHeight != 0 && read.State != DeletionDone:
				addViolation("has the state %q at height %d", read.State, read.Height)
			case !isDeleted && len(read.Absent) > 0:
				addViolation("lacks %q at height %d", read.Absent, read.Height)
			case read.State == DeletionDone && len(read.Present) > 0:
				addViolation("is done at height %d, but still has %q", read.Height, read.Present)
			}
		}
		if doneHeight == 0 {
			addViolation("is not done in any of %d answers", len(deletion.Reads))
		} else if count := c.countStreamedDeletes(deletion.Account, deletion.Height, doneHeight); count != deletion.DocumentCount {
			addViolation("has %d deletes in the change stream up to height %d, expected %d", count, doneHeight, deletion.DocumentCount)
		}
		c.report.DeletedAccountCount++
	}
}

func (c *checker) countStreamedDeletes(account string, firstHeight, lastHeight uint64) (count int) {
	for _, page := range c.ChangePages {
		for _, change := range page.Changes {
			if !change.IsPut && firstHeight <= change.Height && change.Height <= lastHeight && strings.Contains(change.Key, account) {
				count++
			}
		}
	}
	return count
}

// checkIndexReads requires that a query uses a new index only once that is complete.
func (c *checker) checkIndexReads() {
	for _, read := range c.IndexReads {
		if read.Built != read.Existing {
			c.addViolation(RuleSchemaChange, read.Time, read.Time, "at height %d, a new index lists %s, expected %s", read.Height, read.Built, read.Existing)
		}
	}
	c.report.IndexReadCount = len(c.IndexReads)
}
