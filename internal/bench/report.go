package bench

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

// reportHeader starts a report file and holds its format version. A gzip stream of one gob-encoded Report follows.
const reportHeader = "proofjoin bench report 2\n"

// Report is everything that one generator process observed. [Merge] turns the reports of a run into a [Summary].
type Report struct {
	Run          Run
	ProcessIndex int
	Measurement  *measurement
	History      history
	// Replicas holds the usage of the replicas whose index modulo the process count is ProcessIndex.
	Replicas []ReplicaUsage
	// Cores is the process's own CPU time per second of the measurement.
	Cores float64
	// DocumentsBefore and DocumentsAfter count each collection's documents. Only process 0 sets them.
	DocumentsBefore, DocumentsAfter map[string]int64
	// Search lists the steps of the search for the highest read rate, if there was one.
	Search []SearchStep
}

// Run holds the values that all processes of one run share.
type Run struct {
	Workload            workload.Spec
	Scale               float64
	ReadRate, WriteRate float64
	// StartMicroseconds is the Unix time at which the measurement starts, after the warm-up.
	StartMicroseconds int64
	Duration          time.Duration
	ProcessCount      int
	// Number is workload.Process.Run.
	Number                   uint32
	ClusterID                string
	ReplicaCount             int
	ReadReplicaCount         int
	BypassJoinIndex, UsesTLS bool
	// IsOwnCluster means that the run created its cluster, which therefore held exactly the dataset.
	IsOwnCluster bool
	// SamplesAnswers is false if the histories have no writes and no samples.
	SamplesAnswers bool
}

// Save writes the report to path atomically.
func (r *Report) Save(path string) error {
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o644), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return fmt.Errorf("create report: %w", err)
	}
	defer func() { _ = file.Cleanup() }()
	if err := r.encode(file); err != nil {
		return fmt.Errorf("write report %s: %w", path, err)
	}
	return file.CloseAtomicallyReplace()
}

func (r *Report) encode(output io.Writer) error {
	if _, err := io.WriteString(output, reportHeader); err != nil {
		return err
	}
	compressor := gzip.NewWriter(output)
	return errors.Join(gob.NewEncoder(compressor).Encode(r), compressor.Close())
}

// LoadReports reads the files that [Report.Save] wrote.
func LoadReports(paths []string) ([]*Report, error) {
	var reports []*Report
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("read report: %w", err)
		}
		report, err := decodeReport(file)
		_ = file.Close()
		if err != nil {
			return nil, fmt.Errorf("report %s: %w", path, err)
		}
		reports = append(reports, report)
	}
	return reports, nil
}

func decodeReport(input io.Reader) (*Report, error) {
	header := make([]byte, len(reportHeader))
	if length, _ := io.ReadFull(input, header); string(header[:length]) != reportHeader {
		return nil, fmt.Errorf("file starts with %q, expected %q", header[:length], reportHeader)
	}
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, err
	}
	report := new(Report)
	if err := gob.NewDecoder(decompressor).Decode(report); err != nil {
		return nil, err
	}
	// The gzip reader verifies its checksum at the end of the stream.
	if _, err := io.Copy(io.Discard, decompressor); err != nil {
		return nil, err
	}
	if report.Measurement == nil || len(report.Measurement.Seconds) != countSeconds(report.Run.Duration) {
		return nil, fmt.Errorf("the measurement does not cover the duration of %v", report.Run.Duration)
	}
	if recorded := &report.History; len(recorded.FirstSeenDelays) != len(recorded.Roots) {
		return nil, fmt.Errorf("the history has %d roots and %d delays, expected equal counts", len(recorded.Roots), len(recorded.FirstSeenDelays))
	}
	return report, nil
}
