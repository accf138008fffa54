package state_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// calibrationSchemaJSON has one collection for each price of the meter.
const calibrationSchemaJSON = `{"version": 1, "collections": [
	{"name": "plain", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}, {"name": "text", "type": "string", "max_bytes": 130000}]},
	{"name": "tagged", "primary_key": ["id"], "indexes": [{"name": "by_tag", "fields": ["tags"]}],
		"fields": [{"name": "id", "type": "int"}, {"name": "tags", "type": "string_array", "max_bytes": 16, "max_items": 256}]},
	{"name": "unique", "primary_key": ["id"], "indexes": [{"name": "by_tag", "fields": ["tags", "rank"], "unique": true}],
		"fields": [{"name": "id", "type": "int"}, {"name": "rank", "type": "int"}, {"name": "tags", "type": "string_array", "max_bytes": 16, "max_items": 256}]},
	{"name": "matched", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}, {"name": "text", "type": "string", "max_bytes": 4096}],
		"write": {"rules": [{"field": "text", "pattern": "x*x*x*x*x*x*x*x*x*x*x*x*x*x*x*x*[0-9]*"}]}},
	{"name": "targets", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}, {"name": "text", "type": "string", "max_bytes": 8192}]},
	{"name": "referrers", "primary_key": ["id"], "indexes": [{"name": "by_target", "fields": ["target", "rank"]}],
		"fields": [{"name": "id", "type": "int"}, {"name": "rank", "type": "int"}, {"name": "target", "type": "int", "references": "targets"}],
		"pins": {"order_by": "rank", "indexes": ["primary", "by_target"], "paths": [{"path": "target", "pin_limit": 16}]}}
]}`

const calibrationDocumentCount, referrersPerTarget = 1 << 18, 16

func drawTags(count int) []string {
	tags := make([]string, count)
	for index := range tags {
		tags[index] = fmt.Sprintf("%016x", rand.Uint64())
	}
	return tags
}

func drawText(byteCount int) string {
	return strings.Repeat("x", byteCount-16) + fmt.Sprintf("%016d", rand.Int64N(1e16))
}

func listCalibrationShards(s *schema.Schema) ([]bulkload.Shard, error) {
	return []bulkload.Shard{func(yield func(schema.Document, error) bool) {
		for id := range calibrationDocumentCount {
			records := []schema.Record{
				{Collection: "plain", Fields: fields{"id": id, "text": drawText(100)}},
				{Collection: "tagged", Fields: fields{"id": id, "tags": drawTags(1)}},
				{Collection: "unique", Fields: fields{"id": id, "rank": 0, "tags": drawTags(1)}},
				{Collection: "referrers", Fields: fields{"id": id, "rank": id, "target": id % (calibrationDocumentCount / referrersPerTarget)}},
			}
			for _, record := range records {
				if !yield(s.Encode(record)) {
					return
				}
			}
		}
	}}, nil
}

// calibrationCase is a kind of write that one price dominates.
type calibrationCase struct {
	name           string
	operationCount int
	// newOperation returns the operation at index of a write. id is equal for all of them.
	newOperation func(id, index int) write.Operation
}

func (f *fixture) listCalibrationCases() []calibrationCase {
	drawID := func() int { return rand.IntN(calibrationDocumentCount) }
	putText := func(collection string, idCount, byteCount int) func(int, int) write.Operation {
		return func(int, int) write.Operation {
			return f.newPut(collection, fields{"id": rand.IntN(idCount), "text": drawText(byteCount)})
		}
	}
	check := func(int, int) write.Operation {
		return write.Operation{Kind: write.Check, Collection: "plain", Key: f.encodeDocument("plain", fields{"id": drawID(), "text": ""}).Key}
	}
	return []calibrationCase{
		{"signature", 1, check},
		{"reads", 1000, check},
		{"small-put", 1, putText("plain", calibrationDocumentCount, 100)},
		{"batch", 1000, putText("plain", calibrationDocumentCount, 100)},
		{"entries", 1, func(int, int) write.Operation {
			return f.newPut("tagged", fields{"id": drawID(), "tags": drawTags(256)})
		}},
		{"unique-entries", 1, func(id, _ int) write.Operation {
			return f.newPut("unique", fields{"id": id, "rank": 0, "tags": drawTags(256)})
		}},
		{"claims", 150, func(id, index int) write.Operation {
			if index == 0 {
				return f.newPut("unique", fields{"id": id, "rank": 0, "tags": drawTags(256)})
			}
			return f.newUpdate("unique", fields{"id": id, "rank": index})
		}},
		{"pattern", 1, putText("matched", 1000, 4096)},
		{"pins", 1, putText("targets", calibrationDocumentCount/referrersPerTarget, 100)},
		{"large-pins", 1, putText("targets", 1000, 8192)},
		{"keys", 100, func(int, int) write.Operation {
			names := drawTags(4)
			return newKeysOperation(write.CreateAccount, names[0], names...)
		}},
		{"bytes", 1, putText("plain", 1000, 128_000)},
	}
}

// BenchmarkWorkUnit measures the CPU time of a unit for each kind of write, in blocks of about 50,000 units:
// parsing, signature checks without a key cache, execution, hashing and garbage collection.
func BenchmarkWorkUnit(b *testing.B) {
	const blockWork = 50_000
	f := openSchemaDataset(b, calibrationSchemaJSON, "calibration", listCalibrationShards)
	verifier := write.NewVerifier([]byte(testClusterID), 0)
	for _, kind := range f.listCalibrationCases() {
		b.Run(kind.name, func(b *testing.B) {
			var cpuTime time.Duration
			var totalWork, totalAllowance work.Units
			writeCount, totalWriteCount := 1, 0
			for b.Loop() {
				writes := make([][]byte, writeCount)
				for position := range writes {
					operations, id := make([]write.Operation, kind.operationCount), rand.IntN(calibrationDocumentCount)
					for index := range operations {
						operations[index] = kind.newOperation(id, index)
					}
					writes[position] = f.signWrite(write.AdminAccount, operations...).Bytes
				}
				start := getProcessCPUTime(b)
				effects := f.executeBlock(state.VerifyWrites(writes, verifier)...)
				cpuTime += getProcessCPUTime(b) - start
				if index := slices.IndexFunc(effects.Outcomes, func(outcome state.Outcome) bool { return outcome.Result.Status != write.Applied }); index >= 0 {
					b.Fatalf("write %d was not applied: %v", index, effects.Outcomes[index].Reason)
				}
				totalWork += effects.Work
				totalWriteCount += writeCount
				totalAllowance += work.Sum(state.AssignAllowances(f.loadCatalog().Active, writes))
				writeCount = max(writeCount*blockWork/int(effects.Work), 1)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(cpuTime.Microseconds())/float64(totalWork), "µs/unit")
			b.ReportMetric(float64(totalAllowance)/float64(totalWork), "allowance/work")
			b.ReportMetric(float64(totalWork)/float64(totalWriteCount), "units/write")
		})
	}
}
