package query

import (
	"encoding/binary"
	"hash"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// WriteContent writes bytes that are equal for two results of one query exactly if their rows, joins and
// aggregates are.
func (r Result) WriteContent(destination hash.Hash) {
	w := contentWriter{destination: destination}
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
	for row := range rows.All() {
		w.write(codec.AppendPrefixed(codec.AppendPrefixed(w.buffer[:0], row.Key()), row.Body()))
		for name := range row.JoinNames() {
			w.writeRows(row.GetJoin(name))
		}
	}
}

func (w *contentWriter) write(data []byte) {
	w.buffer = data
	w.destination.Write(data)
}
