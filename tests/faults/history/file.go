package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
)

// Event is one line of a history file. Exactly one field is set, and the first line has the header.
type Event struct {
	Header          *Header          `json:"header,omitempty"`
	Read            *Read            `json:"read,omitempty"`
	Write           *Write           `json:"write,omitempty"`
	Fault           *Fault           `json:"fault,omitempty"`
	Stall           *Stall           `json:"stall,omitempty"`
	Failure         *Failure         `json:"failure,omitempty"`
	Audit           *Audit           `json:"audit,omitempty"`
	InvalidResponse *InvalidResponse `json:"invalid_response,omitempty"`
	ChangePage      *ChangePage      `json:"change_page,omitempty"`
	AccountDeletion *AccountDeletion `json:"account_deletion,omitempty"`
	IndexRead       *IndexRead       `json:"index_read,omitempty"`
	FalseTimestamp  *FalseTimestamp  `json:"false_timestamp,omitempty"`
}

// Recorder writes a history file. It is safe for concurrent use.
type Recorder struct {
	origin time.Time
	file   *os.File

	mutex  sync.Mutex
	writer *bufio.Writer
	err    error
}

// Create starts a new history file at path.
func Create(path string, header Header) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	recorder := &Recorder{origin: time.Now(), file: file, writer: bufio.NewWriterSize(file, 1<<20)}
	header.Version = Version
	recorder.Record(Event{Header: &header})
	return recorder, nil
}

// Now returns the current time, which never decreases.
func (r *Recorder) Now() Time { return Time(r.origin.UnixMicro()).Add(time.Since(r.origin)) }

// Record appends event. Close reports any error.
func (r *Recorder) Record(event Event) {
	line, err := json.Marshal(event)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, writeErr := r.writer.Write(append(line, '\n'))
	r.err = cmp.Or(r.err, err, writeErr)
}

// RecordFailure appends a Failure.
func (r *Recorder) RecordFailure(err error) {
	r.Record(Event{Failure: &Failure{r.Now(), err.Error()}})
}

// Close finishes the file.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.writer.Flush(), r.file.Close())
}

// Load reads the history file at path.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	loaded, decoder := &History{}, json.NewDecoder(file)
	for lineNumber := 1; ; lineNumber++ {
		var event Event
		err := decoder.Decode(&event)
		if errors.Is(err, io.EOF) && lineNumber > 1 {
			return loaded, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
		}
		loaded.addEvent(event)
		if loaded.Header.Version != Version || loaded.Header.Workload == nil {
			return nil, fmt.Errorf("%s has format version %d, expected a header of version %d with a workload", path, loaded.Header.Version, Version)
		}
	}
}

func (h *History) addEvent(event Event) {
	switch {
	case event.Header != nil:
		h.Header = *event.Header
	case event.Read != nil:
		h.Reads = append(h.Reads, *event.Read)
	case event.Write != nil:
		h.Writes = append(h.Writes, *event.Write)
	case event.Fault != nil:
		h.Faults = append(h.Faults, *event.Fault)
	case event.Stall != nil:
		h.Stalls = append(h.Stalls, *event.Stall)
	case event.Failure != nil:
		h.Failures = append(h.Failures, *event.Failure)
	case event.InvalidResponse != nil:
		h.InvalidResponses = append(h.InvalidResponses, *event.InvalidResponse)
	case event.ChangePage != nil:
		h.ChangePages = append(h.ChangePages, *event.ChangePage)
	case event.AccountDeletion != nil:
		h.AccountDeletions = append(h.AccountDeletions, *event.AccountDeletion)
	case event.IndexRead != nil:
		h.IndexReads = append(h.IndexReads, *event.IndexRead)
	case event.FalseTimestamp != nil:
		h.FalseTimestamps = append(h.FalseTimestamps, *event.FalseTimestamp)
	case event.Audit != nil:
		h.Audit = event.Audit
	}
}

// LoadFaults reads the faults that another tool injected: a JSON array of objects with "kind",
// "start" and "end" in Unix seconds, "quorum_connected" and, optionally, "isolated". Each time may
// be wrong by margin.
func LoadFaults(path string, margin time.Duration) ([]Fault, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var intervals []struct {
		Kind            string  `json:"kind"`
		Start           float64 `json:"start"`
		End             float64 `json:"end"`
		QuorumConnected *bool   `json:"quorum_connected"`
		Isolated        []int   `json:"isolated"`
	}
	const maxFileBytes = 16 << 20
	if _, err := strictjson.Decode(content, maxFileBytes, &intervals); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var faults []Fault
	for index, interval := range intervals {
		if interval.QuorumConnected == nil || interval.Start <= 0 || interval.End < interval.Start {
			return nil, fmt.Errorf("%s: fault %d needs quorum_connected, and a start (%f) that is positive and at most its end (%f)", path, index, interval.Start, interval.End)
		}
		start, end := Time(interval.Start*1e6), Time(interval.End*1e6)
		faults = append(faults, Fault{
			Kind: interval.Kind, Start: start.Add(-margin), Injected: start.Add(margin), Healing: end.Add(-margin), End: end.Add(margin),
			IsQuorumLost: !*interval.QuorumConnected, Isolated: interval.Isolated,
		})
	}
	return faults, nil
}
