package transfer

import (
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const (
	bobNoteLine     = `{"collection":"notes","id":"7","owner":"bob"}`
	carolNoteLine   = `{"collection":"notes","id":"7","owner":"carol"}`
	otherNoteLine   = `{"collection":"notes","id":"8","owner":"ann"}`
	bobDeletionLine = `{"collection":"$accounts","owner":"bob","keys":[],"deletion":"done"}`
)

// prepareImport returns an importer that has searched lines for replaced ones, and one batch for each line.
func prepareImport(t *testing.T, lines ...string) (*Importer, []*batch) {
	t.Helper()
	current, err := schema.Parse([]byte(`{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"], "write": {"owner_field": "owner"},
		"fields": [{"name": "id", "type": "string", "max_bytes": 64}, {"name": "owner", "type": "string", "max_bytes": 64}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	openReader := func() *jsonl.Reader {
		reader, err := jsonl.NewReader(strings.NewReader(strings.Join(lines, "\n")), current, nil)
		if err != nil {
			t.Fatal(err)
		}
		return reader
	}
	replaced, err := findReplacedLines(t.Context(), openReader())
	if err != nil {
		t.Fatal(err)
	}
	reader, batches := openReader(), make([]*batch, len(lines))
	for index := range batches {
		if batches[index], err = readBatch(reader, index+1); err != nil {
			t.Fatal(err)
		}
	}
	return &Importer{omittedLineByID: map[string]int{}, replacedLines: replaced, minPosition: len(lines) + 1}, batches
}

func TestWrittenAccountDeletionRemovesOmittedLineOnlyIfItsKeyWasDeleted(t *testing.T) {
	for lastLine, isOmitted := range map[string]bool{otherNoteLine: false, carolNoteLine: true} {
		importer, batches := prepareImport(t, bobNoteLine, bobDeletionLine, lastLine)
		importer.recordWrittenBatch(batches[0].removeReplacedRecords(importer.replacedLines, batches[0].records[0].getOwner()))
		if !importer.Progress.OmittedLines.hasLine(1) {
			t.Fatal("OmittedLines lacks line 1 before the deletion")
		}
		importer.recordWrittenBatch(batches[1])
		if actual := importer.Progress.OmittedLines.hasLine(1); actual != isOmitted {
			t.Errorf("hasLine(1) is %t with the last line %s, expected %t", actual, lastLine, isOmitted)
		}
	}
}

func TestBatchAfterFailureRemovesOmittedLineThatItReplaces(t *testing.T) {
	importer, batches := prepareImport(t, bobNoteLine, otherNoteLine, carolNoteLine)
	importer.recordWrittenBatch(batches[0].removeReplacedRecords(importer.replacedLines, nil))
	importer.recordWrittenBatch(batches[2])
	resumed := &Importer{Progress: importer.Progress, omittedLineByID: map[string]int{}}
	for index, expectedCount := range []int{0, 1, 0} {
		resumed.removeAcknowledgedRecords(batches[index])
		if count := len(resumed.Progress.removeWrittenRecords(batches[index].records)); count != expectedCount {
			t.Errorf("the next run sends %d records of line %d, expected %d", count, index+1, expectedCount)
		}
	}
}

func TestReportCountsOmittedLineOfBatchAfterFailure(t *testing.T) {
	importer, batches := prepareImport(t, otherNoteLine, bobNoteLine, carolNoteLine)
	importer.recordWrittenBatch(batches[1].removeReplacedRecords(importer.replacedLines, nil))
	importer.reportOmittedLines()
	if report := importer.report; report.OmittedCount != 1 || report.FirstOmittedLine != 2 {
		t.Errorf("OmittedCount is %d and FirstOmittedLine is %d, expected 1 and 2", report.OmittedCount, report.FirstOmittedLine)
	}
}

func TestLaterLineOfBatchDoesNotReplaceAccountDeletion(t *testing.T) {
	_, batches := prepareImport(t, bobDeletionLine, bobDeletionLine)
	merged := &batch{records: append(batches[0].records, batches[1].records...)}
	if merged.findReplacedLines().byKey.hasLine(1) {
		t.Error("byKey has line 1, which deletes an account")
	}
}
