package proofjoin

import (
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"time"
)

// idEncoding is base32 in an alphabet that sorts like the bytes that it encodes.
var idEncoding = base32.HexEncoding.WithPadding(base32.NoPadding)

// NewID returns a document id of 24 characters: 48 bits of the local time in milliseconds, then 72
// random bits. Ids that are made at about the same time are close in every tree that is keyed by
// them, so a page of them shares most of its proof paths. A wrong clock costs only that.
func NewID() string {
	const timeBytes, randomBytes = 6, 9
	id := binary.BigEndian.AppendUint64(make([]byte, 0, 8+randomBytes), uint64(time.Now().UnixMilli()))[8-timeBytes:]
	id = id[:timeBytes+randomBytes]
	_, _ = rand.Read(id[timeBytes:]) // It never returns an error.
	return idEncoding.EncodeToString(id)
}
