package changes

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A read scans scanLength leaves at a time, and looks up lookupLength documents at a time. It ends after
// the first of those steps that reaches a limit of a page.
const (
	scanLength   = 4
	lookupLength = 32

	maxPageRecordCount   = 4096
	maxPageLookupCount   = 1024
	maxPageDocumentBytes = 1 << 20
)

// MaxWindow is the greatest Request.Window.
const MaxWindow = 8

// Request selects a page of the stream.
type Request struct {
	// After is exclusive. The zero Position stands for Status.Start.
	After Position
	// Collections, unless empty, are those whose records the page returns. It returns every SchemaChange.
	Collections []string
	// OmitsDocuments leaves Change.Body nil.
	OmitsDocuments bool
	// Limit, unless 0, is the greatest number of changes.
	Limit int
	// Window, unless 0, multiplies the limits of the page, with twice as many lookups again.
	Window int
}

// Selects reports whether a page of r returns change.
func (r *Request) Selects(change *Change) bool {
	return len(r.Collections) == 0 || change.Kind == SchemaChange || slices.Contains(r.Collections, change.Collection.Name)
}

// Change is a record of a page. Its Key and Body alias the reader's memory.
type Change struct {
	Record
	Position  Position
	Timestamp int64
	// Body is that of the document of a Put in the state that was read, or nil if it is absent there.
	Body []byte
}

// Page is the result of Read.
type Page struct {
	// RestoreHeight, if IsPruned, is Status.RestoreHeight.
	RestoreHeight uint64
	// Start is Status.Start. If IsPruned, the request's position is before it, and the fields below are zero.
	Start    Position
	IsPruned bool
	Changes  []Change
	// End is the position up to which the page is complete. Unless HasMore, it follows the state's height.
	End     Position
	HasMore bool
}

// pageReader is the state of one Read.
type pageReader struct {
	Page
	reader  trie.Reader
	schema  *schema.Schema
	request *Request
	// pending holds the indexes in Changes of the puts whose documents have not been looked up.
	pending                                 []int
	recordCount, lookupCount, documentBytes int
}

// Read returns the page of request in the state that reader reads, which has this schema and height. A
// server runs it on a prover, and a client runs it on the verified proof.
func Read(reader trie.Reader, current *schema.Schema, height uint64, request *Request) (Page, error) {
	entries, err := reader.Lookup(nil, Tree, [][]byte{[]byte(StatusKey)}, trie.AllParts)
	if err != nil {
		return Page{}, err
	}
	status, err := ParseStatus(entries[0].GetPart(0), entries[0].GetPart(1), height)
	if err != nil {
		return Page{}, err
	}
	r := pageReader{Page: Page{Start: status.Start, End: request.After, HasMore: true}, reader: reader, schema: current, request: request}
	if request.After == (Position{}) {
		r.End = status.Start
	} else if request.After.Compare(status.Start) < 0 {
		return Page{Start: status.Start, IsPruned: true, RestoreHeight: status.RestoreHeight}, nil
	}
	for r.HasMore && r.recordCount < max(request.Window, 1)*maxPageRecordCount && !r.isFull() {
		if entries, err = reader.Scan(entries[:0], Tree, NewRange(r.End), false, scanLength, trie.AllParts); err != nil {
			return Page{}, err
		}
		for index := 0; index < len(entries) && !r.isFull(); index++ {
			if err := r.addLeaf(entries[index]); err != nil {
				return Page{}, err
			}
		}
		if len(entries) < scanLength && !r.isFull() {
			r.End, r.HasMore = AfterHeight(height), false
		}
	}
	return r.Page, r.lookUpPending()
}

func (r *pageReader) isFull() bool {
	window := r.request.Window
	return r.lookupCount >= max(2*window, 1)*maxPageLookupCount || r.documentBytes >= max(window, 1)*maxPageDocumentBytes ||
		r.request.Limit > 0 && len(r.Changes) >= r.request.Limit
}

// addLeaf adds the records of a leaf that follow End, until the page is full.
func (r *pageReader) addLeaf(leaf trie.Entry) error {
	summary, err := ParseSummary(leaf.Key, leaf.GetPart(summaryPart))
	if err != nil {
		return err
	}
	records, err := parseRecords(leaf.GetPart(recordsPart))
	for index := 0; err == nil && index < len(records) && !r.isFull(); index++ {
		position := Position{summary.Last.Height, summary.Last.Sequence - uint64(len(records)-1-index)}
		if position.Compare(r.End) > 0 {
			r.End, r.recordCount = position, r.recordCount+1
			err = r.addChange(Change{Record: records[index], Position: position, Timestamp: summary.Timestamp})
		}
	}
	return err
}

func (r *pageReader) addChange(change Change) error {
	if !r.request.Selects(&change) {
		return nil
	}
	if r.Changes = append(r.Changes, change); change.Kind != Put || r.request.OmitsDocuments {
		return nil
	}
	if r.pending = append(r.pending, len(r.Changes)-1); len(r.pending) < lookupLength {
		return nil
	}
	return r.lookUpPending()
}

// lookUpPending sets the bodies of the pending changes, with one lookup for each collection.
func (r *pageReader) lookUpPending() error {
	r.lookupCount += len(r.pending)
	for len(r.pending) > 0 {
		name := r.Changes[r.pending[0]].Collection.Name
		var selected []*Change
		var keys [][]byte
		r.pending = slices.DeleteFunc(r.pending, func(index int) bool {
			change := &r.Changes[index]
			if change.Collection.Name == name {
				selected, keys = append(selected, change), append(keys, change.Key)
			}
			return change.Collection.Name == name
		})
		collection, err := r.schema.FindCollection(name)
		if err != nil {
			continue // The collection has been dropped since.
		}
		entries, err := r.reader.Lookup(nil, collection.Primary().Tree, keys, 1<<schema.BodyPart)
		if err != nil {
			return err
		}
		for index, entry := range entries {
			selected[index].Body = entry.GetPart(schema.BodyPart)
			r.documentBytes += len(selected[index].Body)
		}
	}
	return nil
}
