package transfer

import (
	"errors"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// queueLines returns a window without a limit of its own, whose queue has the records of input.
func queueLines(t *testing.T, input string) *window {
	current, err := schema.Parse([]byte(`{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"],
		"fields": [{"name": "id", "type": "int"}, {"name": "text", "type": "string", "max_bytes": 130000}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	reader, err := jsonl.NewReader(strings.NewReader(input), current, nil)
	if err != nil {
		t.Fatal(err)
	}
	w := newWindow(&run{})
	w.maxBytes = math.MaxInt
	for {
		next, err := readRecord(reader)
		if errors.Is(err, io.EOF) {
			return w
		} else if err != nil {
			t.Fatal(err)
		}
		w.queue = append(w.queue, next)
	}
}

func formatNote(textBytes int) string {
	return `{"collection":"notes","id":1,"text":"` + strings.Repeat("x", textBytes) + "\"}\n"
}

func TestRequestEndsBeforeTheFirstDocumentAfterAnAccountDeletion(t *testing.T) {
	const deletion = `{"collection":"$accounts","owner":"a","keys":[],"deletion":"done"}` + "\n"
	w := queueLines(t, formatNote(1)+deletion+"\n"+deletion+formatNote(1))
	request := w.formRequest()
	if end := request[0].end; len(request) != 1 || end.lineCount != 4 || end.deletionLine != 2 {
		t.Fatalf("the first of %d batches ends at %+v, expected one batch of 4 lines with deletionLine 2", len(request), end)
	}
	if w.batches, w.sentCount = request, len(request[0].records); w.hasRoomFor(w.formRequest()) {
		t.Error("the window has room for the next document, expected it to wait for the deletion")
	}
}

func TestRequestIsBelowTheDefaultLimitOfAProxy(t *testing.T) {
	const maxBodyBytes = 1 << 20
	for _, textBytes := range []int{80, 1000, 130_000} {
		requestBytes := 0
		for _, b := range queueLines(t, strings.Repeat(formatNote(textBytes), 2*maxBodyBytes/textBytes)).formRequest() {
			signed, err := write.Sign(&write.Write{Account: "admin", Operations: b.listOperations(formatImportID(nil))}, nil, make([]byte, 64))
			if err != nil {
				t.Fatal(err)
			}
			requestBytes += len(signed.Bytes)
		}
		if requestBytes < maxBodyBytes/2 || requestBytes > maxBodyBytes-1024 {
			t.Errorf("with texts of %d bytes, the request has %d bytes, expected between half of %d and all", textBytes, requestBytes, maxBodyBytes)
		}
	}
}

func TestPositionRoundTrips(t *testing.T) {
	expected := position{runID: [16]byte{1}, firstLineDigest: [32]byte{3}, digest: [32]byte{2}, lineCount: math.MaxInt, deletionLine: math.MaxInt - 1}
	value := expected.encode()
	if actual, err := decodePosition(value); err != nil || actual != expected || len(value) > write.MaxPositionValueBytes {
		t.Errorf("%d bytes decode to %+v with error %v, expected %+v", len(value), actual, err, expected)
	}
	if _, err := decodePosition(value[:len(value)-1]); err == nil {
		t.Error("a truncated value decodes, expected an error")
	}
}
