package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// ErrPositionLost is wrapped by the error of a run whose position was deleted, or has the id of another run.
var ErrPositionLost = errors.New("this run has lost the import's position")

// Import writes the documents of a file as an admin, in the order of its lines. A document replaces the one with its key.
//
// Until a run has succeeded, the cluster holds the import's position, from which the next run with the same id resumes.
type Import struct {
	Session *proofjoin.Session
	Key     *proofjoin.Key
	Input   io.Reader
	// ID comes from GetImportID. If it is empty, the first line that is not blank identifies the import.
	ID string
	// Restart imports from line 1, whatever an earlier run has written.
	Restart bool
	// Notify, unless nil, receives a sentence whenever the import does something that the user should know of.
	Notify func(message string)
	// OnProgress, unless nil, receives the number of documents that the run has written.
	OnProgress func(documentCount int)
	// OnSuccess, unless nil, receives the report before the position is deleted, so a run that is killed without a report resumes.
	OnSuccess func(report Report) error
}

// run is the state of one call of Import.Run.
type run struct {
	Import
	input  *interruptibleReader
	reader *jsonl.Reader
	store  positionStore
	// written is the last value that the position is proven to have had, once takeOver has succeeded.
	written position
	// deletedAccounts lists the accounts that written lines delete, and that may still have documents.
	deletedAccounts []string
	// lastUnresolvedLine is the last line of any batch whose outcome the run did not wait for.
	lastUnresolvedLine int
	report             Report
}

// Run imports the lines that no earlier run has written. After a bad record, every line before it is written.
func (i Import) Run(ctx context.Context) (Report, error) {
	if i.Notify == nil {
		i.Notify = func(string) {}
	}
	if i.OnProgress == nil {
		i.OnProgress = func(int) {}
	}
	r := &run{Import: i, input: &interruptibleReader{ctx: ctx, input: i.Input}}
	if err := r.openInput(ctx); err != nil {
		return Report{}, err
	}
	if err := r.takeOver(ctx); err != nil {
		return Report{}, err
	}
	err := r.writeLines(ctx)
	r.report.LastLine = r.written.lineCount
	r.report.LastSentLine = r.lastUnresolvedLine
	if r.reader.HasAmendedImporter() {
		r.Notify(fmt.Sprintf("the input has a record of account %q; it was amended to keep the importing key, the admin role and any current recovery key, with no suspension or write limit", r.Key.Account))
	}
	if err == nil {
		return r.report, r.finish(ctx)
	}
	if r.written.lineCount == 0 {
		r.deleteEmptyPosition(ctx)
	}
	return r.report, err
}

// openInput sets the reader, the store and r.written.firstLineDigest.
func (r *run) openInput(ctx context.Context) error {
	schemaJSON, err := r.Session.FetchSchema(ctx)
	if err != nil {
		return err
	}
	current, err := schema.Parse(schemaJSON)
	if err != nil {
		return err
	}
	account, err := r.fetchAccount(ctx, current)
	if err != nil {
		return err
	}
	var start bytes.Buffer
	first, err := jsonl.NewReader(io.TeeReader(r.input, &start), current, nil)
	if err != nil {
		return err
	}
	_, _ = first.Read() // The next reader has the same error.
	copy(r.written.firstLineDigest[:], first.GetDigest())
	r.store = positionStore{r.Session, r.Key, cmp.Or(r.ID, formatImportID(first.GetDigest()))}
	r.reader, err = jsonl.NewReader(io.MultiReader(&start, r.input), current, account)
	return err
}

// fetchAccount returns the importing account as jsonl.NewReader takes it.
func (r *run) fetchAccount(ctx context.Context, current *schema.Schema) (*write.Account, error) {
	result, err := r.Session.Query(ctx, proofjoin.From(schema.AccountsName).Where("owner", proofjoin.Equal, r.Key.Account).Build())
	if err != nil {
		return nil, err
	}
	account := &write.Account{Owner: r.Key.Account}
	if row := result.Page().At(0); row.Exists() {
		if account, err = write.DecodeAccount(current, row.Key(), row.Body()); err != nil {
			return nil, err
		}
	}
	account.Keys = []write.PublicKey{r.Key.PublicKey()}
	return account, nil
}

// writeLines writes the lines after r.written.
func (r *run) writeLines(ctx context.Context) error {
	if r.written.lineCount == 0 && !r.Restart {
		if err := r.adoptPosition(ctx); err != nil {
			return err
		}
	}
	if r.report.FirstLine = r.written.lineCount + 1; r.written.lineCount > 0 {
		r.Notify(fmt.Sprintf("resuming after line %d, which an earlier run wrote", r.written.lineCount))
	}
	w := newWindow(r)
	defer w.close(ctx)
	r.input.onStall = func() error { return w.flush(ctx) }
	for {
		next, readErr := readRecord(r.reader)
		if r.input.err != nil {
			return r.input.err
		}
		if readErr != nil {
			if err := w.flush(ctx); err != nil {
				return err
			}
			return cmp.Or(r.awaitAccountDeletions(ctx), ignoreEOF(readErr))
		}
		if err := w.addRecord(ctx, next); err != nil {
			return err
		}
	}
}

// fetchOwnPosition returns the stored position, or an error unless that is r.written or a later one of this run.
func (r *run) fetchOwnPosition(ctx context.Context) (position, error) {
	value, err := r.store.fetchValue(ctx)
	if err != nil {
		return position{}, err
	}
	stored, err := decodePosition(value)
	switch {
	case err != nil:
		return position{}, err
	case value == nil:
		return position{}, fmt.Errorf("%w: another run has finished or abandoned it, or the cluster was restored during the import; a new run starts at line 1", ErrPositionLost)
	case stored.runID != r.written.runID:
		return position{}, fmt.Errorf("%w: another run has taken over and is after line %d, or the cluster was restored during the import", ErrPositionLost, stored.lineCount)
	case stored.lineCount < r.written.lineCount:
		return position{}, fmt.Errorf("the cluster was restored during the import, which removed the lines after line %d", stored.lineCount)
	}
	return stored, nil
}

// finish ends an import whose lines are all written. It is complete once OnSuccess has returned: an error
// after that would make a script run it again, from line 1 if the deletion of the position did apply.
func (r *run) finish(ctx context.Context) error {
	if _, err := r.fetchOwnPosition(ctx); err != nil {
		return err
	}
	if r.OnSuccess != nil {
		if err := r.OnSuccess(r.report); err != nil {
			return err
		}
	}
	if err := r.store.swapValue(ctx, r.written.encode(), nil); err != nil && !isRejectedAs(err, write.ConditionFailed) {
		r.Notify(fmt.Sprintf("all lines are written, but the position may remain, so that a new run skips them; import --abandon %s deletes it: %v", r.store.id, err))
	}
	return nil
}

// deleteEmptyPosition tries to free the position of a failed import that has nothing to resume. Its condition fails if a line is written after all.
func (r *run) deleteEmptyPosition(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), interruptTimeout)
	defer cancel()
	_ = r.store.swapValue(ctx, r.written.encode(), nil)
}
