package query

import (
	"encoding/binary"
	"hash"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// WriteContent writes bytes that are equal for two results of one query exactly if their rows, joins,
// aggregates, HasMore and each IsTruncated are.
func (r Result) WriteContent(destination hash.Hash) {
	w := contentWriter{destination: destination}
	w.writeFlag(r.HasMore())
	for _, n := range r.executor.plan.roots {
		w.writeRows(Rows{r.executor, n, 0})
	}
}

type contentWriter struct {
	destination hash.Hash
	buffer      []byte
}

func (w *contentWriter) writeRows(rows Rows) {
	if rows.IsAggregate() {
		total := rows.getAggregate()
		if !rows.HasSum() {
			total.Sum = 0
		}
		w.write(binary.AppendVarint(binary.AppendUvarint(w.buffer[:0], total.Count), total.Sum))
		return
	}
	w.write(binary.AppendUvarint(w.buffer[:0], uint64(rows.Len())))
	w.writeFlag(rows.IsTruncated())
	for row := range rows.All() {
		w.writeFields(row)
		for name := range row.JoinNames() {
			w.writeRows(row.GetJoin(name))
		}
	}
}

// writeFields writes what Row.Fields returns. The body would keep a dropped field until it is erased.
func (w *contentWriter) writeFields(row Row) {
	w.writeFlag(row.Exists())
	encoded := w.buffer[:0]
	for _, field := range row.Collection().VisibleFields {
		if value := row.readValue(field); value != nil {
			encoded = codec.AppendPrefixed(codec.AppendPrefixed(encoded, field.Name), []byte(value))
		}
	}
	w.write(codec.AppendPrefixed(encoded, ""))
}

func (w *contentWriter) writeFlag(isSet bool) {
	var flag byte
	if isSet {
		flag = 1
	}
	w.write(append(w.buffer[:0], flag))
}

func (w *contentWriter) write(data []byte) {
	w.buffer = data
	w.destination.Write(data)
}
