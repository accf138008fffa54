package api

import (
	"encoding/binary"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// ChangesPath answers the POST of a ChangesRequest with a ProofResponse.
	ChangesPath = "/v1/changes"
	// WaitPath answers the POST of a WaitRequest with the version byte alone.
	WaitPath = "/v1/wait"
	// MaxWaitTimeout is below the idle timeout of common load balancers.
	MaxWaitTimeout = 30 * time.Second
	// MaxCollectionCount limits the collections that a request names.
	MaxCollectionCount = 256
	// MaxChangeLimit is the greatest Limit of a ChangesRequest.
	MaxChangeLimit = 4096

	maxCollectionNameBytes = 255
)

// ChangesRequest asks for the proof of a page of the change stream. The proof covers the schema, as that of
// a QueryRequest does.
type ChangesRequest struct {
	Root       RootSelector
	SchemaHash trie.Hash
	changes.Request
}

// Append appends the encoding of r.
func (r *ChangesRequest) Append(destination []byte) []byte {
	flags := byte(2 * r.Window)
	if r.OmitsDocuments {
		flags++
	}
	destination = append(r.Root.append(append(destination, Version)), r.SchemaHash[:]...)
	return appendNames(binary.AppendUvarint(append(r.After.Append(destination), flags), uint64(r.Limit)), r.Collections)
}

// Decode sets r from data.
func (r *ChangesRequest) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		r.Root = readRootSelector(&reader)
		reader.ReadInto(r.SchemaHash[:])
		r.After = changes.ReadPosition(&reader)
		flags := reader.ReadCount("flags", 2*changes.MaxWindow+1)
		r.OmitsDocuments, r.Window = flags%2 == 1, flags/2
		r.Limit = reader.ReadCount("limit", MaxChangeLimit)
		r.Collections = readNames(&reader)
	})
}

// WaitRequest asks a replica to answer once it has a root under which a read may differ from that at
// Root.MinHeight, or after Timeout. The response proves nothing, so the client then repeats the read.
type WaitRequest struct {
	Root RootSelector
	// Timeout is a whole number of milliseconds, up to MaxWaitTimeout.
	Timeout time.Duration
	// Template, Arguments and Cursor are those of a QueryRequest. If Template is empty, the read is that of
	// the change stream of Collections.
	Template, Arguments, Cursor []byte
	Collections                 []string
}

// Append appends the encoding of r.
func (r *WaitRequest) Append(destination []byte) []byte {
	destination = binary.AppendUvarint(r.Root.append(append(destination, Version)), uint64(r.Timeout.Milliseconds()))
	for _, field := range [...][]byte{r.Template, r.Arguments, r.Cursor} {
		destination = codec.AppendPrefixed(destination, field)
	}
	return appendNames(destination, r.Collections)
}

// Decode sets r from data.
func (r *WaitRequest) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		if r.Root = readRootSelector(&reader); r.Root.Height != 0 || r.Root.Lease || r.Root.PreferKnown {
			reader.Failf("the root selector has a height or a flag, expected it to select the newest root")
		}
		r.Timeout = time.Duration(reader.ReadCount("timeout", int(MaxWaitTimeout.Milliseconds()))) * time.Millisecond
		r.Template = reader.ReadPrefixed("template", MaxRequestBytes)
		r.Arguments = reader.ReadPrefixed("arguments", MaxRequestBytes)
		r.Cursor = reader.ReadPrefixed("cursor", MaxRequestBytes)
		r.Collections = readNames(&reader)
	})
}

func appendNames(destination []byte, names []string) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(names)))
	for _, name := range names {
		destination = codec.AppendPrefixed(destination, name)
	}
	return destination
}

func readNames(reader *codec.Reader) (names []string) {
	for _, name := range readList(nil, reader, "collection", MaxCollectionCount, maxCollectionNameBytes) {
		names = append(names, string(name))
	}
	return names
}
