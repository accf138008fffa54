package transfer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// FileImport is a resumable import.
type FileImport struct {
	Client *proofjoin.Client
	Key    *proofjoin.Key
	// Input is rewound only if it does not start with the lines of the checkpoint.
	Input io.ReadSeeker
	// CheckpointPath, unless empty, names the file that records the progress until the import succeeds.
	CheckpointPath string
	// Restart ignores the position of an existing checkpoint.
	Restart bool
	// Notify receives a sentence whenever the import does something that the user should know of.
	Notify func(message string)
	// OnProgress receives the number of documents that have been written.
	OnProgress func(documentCount int)
	// OnSuccess receives the report before the checkpoint is removed, so a run that is killed without a report resumes.
	OnSuccess func(report Report) error
}

// Run imports the input, less the lines that an interrupted run has written.
func (f *FileImport) Run(ctx context.Context) (Report, error) {
	file, session, err := openCheckpoint(f.CheckpointPath, f.Client)
	if err != nil {
		return Report{}, err
	}
	saved := file.content
	if f.Restart {
		saved = checkpoint{}
	}
	// A first run asks too, so that it writes nothing to a cluster that has no change stream for checkNoRestore.
	saved.FirstHeight = cmp.Or(saved.FirstHeight, session.Height())
	status, err := fetchHistoryStatus(ctx, session, saved.FirstHeight, session.Height())
	if err != nil {
		return Report{}, err
	}
	if saved.hasWrittenLines() && status != historyIntact {
		f.Notify(fmt.Sprintf("a restore may have removed the %d lines that an earlier run wrote; importing from line 1", saved.countWrittenLines()))
	}
	if status != historyIntact {
		saved = checkpoint{}
	}
	if err := saved.resolveSentBatches(ctx, session, f.Notify); err != nil {
		return Report{}, err
	}
	schemaJSON, err := session.FetchSchema(ctx)
	if err != nil {
		return Report{}, err
	}
	current, err := schema.Parse(schemaJSON)
	if err != nil {
		return Report{}, err
	}
	account, err := f.fetchAccount(ctx, session, current)
	if err != nil {
		return Report{}, err
	}
	input := &interruptibleReader{ctx: ctx, input: f.Input}
	reader, err := f.openReader(input, current, account, saved.Position)
	if err != nil {
		return Report{}, err
	}
	if reader.LineNumber() < saved.Position.LineCount {
		saved = checkpoint{}
	} else if !saved.hasWrittenLines() {
		saved.FirstHeight = 0
	}
	importer := Importer{Session: session, Key: f.Key, Reader: reader, Progress: saved.Progress, Notify: f.Notify, OnProgress: func(progress Progress, report Report) error {
		f.OnProgress(report.DocumentCount)
		return file.saveProgress(progress, cmp.Or(saved.FirstHeight, report.FirstHeight))
	}}
	importer.OnSign = file.setSentBatches
	input.onStall = func() error { return importer.finishBatches(ctx) }
	report, err := importer.Run(ctx)
	if firstHeight := cmp.Or(saved.FirstHeight, report.FirstHeight); err == nil && firstHeight > 0 {
		err = checkNoRestore(ctx, session, firstHeight)
	}
	if reader.HasAmendedImporter() {
		f.Notify(fmt.Sprintf("the input has a record of account %q; it was amended to keep the importing key, the admin role and any current recovery key, with no suspension or write limit", f.Key.Account))
	}
	if err == nil {
		err = f.OnSuccess(report)
	}
	if err == nil {
		err = file.remove()
	}
	return report, err
}

// fetchAccount returns the importing account as jsonl.NewReader takes it.
func (f *FileImport) fetchAccount(ctx context.Context, session *proofjoin.Session, current *schema.Schema) (*write.Account, error) {
	result, err := session.Query(ctx, proofjoin.From(schema.AccountsName).Where("owner", proofjoin.Equal, f.Key.Account).Build())
	if err != nil {
		return nil, err
	}
	account := &write.Account{Owner: f.Key.Account}
	if row := result.Page().At(0); row.Exists() {
		if account, err = write.DecodeAccount(current, row.Key(), row.Body()); err != nil {
			return nil, err
		}
	}
	account.Keys = []write.PublicKey{f.Key.PublicKey()}
	return account, nil
}

// openReader returns a reader that is past position if the input starts with those lines.
func (f *FileImport) openReader(input *interruptibleReader, current *schema.Schema, account *write.Account, position Position) (*jsonl.Reader, error) {
	reader, err := jsonl.NewReader(input, current, account)
	if err != nil || position.LineCount == 0 {
		return reader, err
	}
	if skipPrefix(reader, position) {
		f.Notify(fmt.Sprintf("resuming after line %d, which an earlier run wrote", position.LineCount))
		return reader, nil
	}
	if input.err != nil {
		return nil, input.err
	}
	f.Notify(fmt.Sprintf("the first %d lines differ from those that an earlier run wrote; importing from line 1", position.LineCount))
	if _, err := f.Input.Seek(0, io.SeekStart); err != nil {
		return nil, fmt.Errorf("rewind the input: %w", err)
	}
	return jsonl.NewReader(input, current, account)
}

// skipPrefix advances reader to position, and reports whether the input starts with those lines.
func skipPrefix(reader *jsonl.Reader, position Position) bool {
	var err error
	for err == nil && reader.LineNumber() < position.LineCount {
		err = reader.SkipLine()
	}
	return bytes.Equal(reader.GetDigest(), position.Digest)
}

// String describes the report in one sentence.
func (r Report) String() string {
	text := "wrote no document"
	if r.DocumentCount > 0 {
		text = fmt.Sprintf("wrote %d %s (lines %s) by height %d", r.DocumentCount, english.PluralWord(r.DocumentCount, "document", ""), formatRanges(r.Written), r.Height)
	}
	if len(r.Unknown) > 0 {
		text += fmt.Sprintf("; lines %s were sent and may have been written", formatRanges(r.Unknown))
	}
	return text
}

func formatRanges(ranges []LineRange) string {
	texts := make([]string, len(ranges))
	for index, lines := range ranges {
		texts[index] = fmt.Sprintf("%d-%d", lines.First, lines.Last)
	}
	return strings.Join(texts, ", ")
}
