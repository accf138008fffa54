package api

import (
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// RootSelector says under which certified root a replica answers. By default that is its newest.
type RootSelector struct {
	// MinHeight and MinTimestamp, in microseconds since 1970, are inclusive lower bounds of the
	// header. The client derives MinTimestamp from its freshness bound, so the replica's clock plays
	// no part. A replica that is slightly behind waits briefly; otherwise it refuses with Lagging.
	MinHeight    uint64
	MinTimestamp int64
	// KnownHeight is a height whose certificate the client has verified, or 0. A response under
	// that root omits the certificate.
	KnownHeight uint64
	// Height, unless it is 0, selects exactly that root. A replica that no longer has it refuses
	// with NotRetained, and one that does not have it yet with Lagging.
	Height uint64
	// PreferKnown selects the root at KnownHeight if it is retained and within the bounds, which
	// spares a slow client the verification of a new certificate.
	PreferKnown bool
	// Lease asks the replica to retain the selected root until LeaseSeconds after the last request
	// that selects it with Lease set. A replica that holds too many leases refuses with Overloaded.
	Lease bool
	// AcceptsCompact lets the proof of a query have packed bodies and copies, and omit the reads that a count of 0 answers.
	AcceptsCompact bool
}

// LeaseSeconds is the shortest time for which a replica retains a leased root after its last use.
const LeaseSeconds = 60

const (
	preferKnownFlag = 1 << iota
	leaseFlag
	acceptsCompactFlag
	allSelectorFlags = preferKnownFlag | leaseFlag | acceptsCompactFlag
)

func (s *RootSelector) append(destination []byte) []byte {
	var flags byte
	if s.PreferKnown {
		flags |= preferKnownFlag
	}
	if s.Lease {
		flags |= leaseFlag
	}
	if s.AcceptsCompact {
		flags |= acceptsCompactFlag
	}
	destination = append(destination, flags)
	for _, value := range [...]uint64{s.MinHeight, uint64(max(s.MinTimestamp, 0)), s.KnownHeight, s.Height} {
		destination = binary.AppendUvarint(destination, value)
	}
	return destination
}

func readRootSelector(reader *codec.Reader) RootSelector {
	flags := reader.ReadCount("flags", allSelectorFlags)
	return RootSelector{
		MinHeight:      reader.ReadUvarint(),
		MinTimestamp:   readTimestamp(reader),
		KnownHeight:    reader.ReadUvarint(),
		Height:         reader.ReadUvarint(),
		PreferKnown:    flags&preferKnownFlag != 0,
		Lease:          flags&leaseFlag != 0,
		AcceptsCompact: flags&acceptsCompactFlag != 0,
	}
}

// QueryRequest asks for the proof of one query. The proof also opens the leaf of the schema, and
// reveals the schema unless its hash is SchemaHash.
type QueryRequest struct {
	Root RootSelector
	// SchemaHash is the part hash of the schema that the client has cached, or zero.
	SchemaHash trie.Hash
	// Template is the query as JSON. If it is empty, the proof covers only the schema.
	Template []byte
	// Arguments and Cursor are opaque here; package query defines them.
	Arguments []byte
	Cursor    []byte
	// Held, unless it is empty, allows a delta in place of the proof.
	Held Fingerprints
}

// Limits of Fingerprints.
const (
	FingerprintBytes = 6
	// MaxFingerprintCount limits each of the two lists.
	MaxFingerprintCount = 1 << 14
)

// Fingerprints names the long parts and the subtrees that a client holds; see package delta. Each
// field is a concatenation of fingerprints.
type Fingerprints struct{ Parts, Nodes []byte }

// IsEmpty reports whether f names nothing.
func (f *Fingerprints) IsEmpty() bool { return len(f.Parts)+len(f.Nodes) == 0 }

func (f *Fingerprints) append(destination []byte) []byte {
	if f.IsEmpty() {
		return destination
	}
	for _, list := range [...][]byte{f.Parts, f.Nodes} {
		destination = append(binary.AppendUvarint(destination, uint64(len(list)/FingerprintBytes)), list...)
	}
	return destination
}

func readFingerprints(reader *codec.Reader) (held Fingerprints) {
	if reader.Remaining() == 0 {
		return held
	}
	held.Parts = reader.ReadBytes(FingerprintBytes * reader.ReadCount("number of held parts", MaxFingerprintCount))
	held.Nodes = reader.ReadBytes(FingerprintBytes * reader.ReadCount("number of held nodes", MaxFingerprintCount))
	if held.IsEmpty() {
		reader.Failf("both lists of fingerprints are empty, expected them to be omitted")
	}
	return held
}

// Append appends the encoding of r.
func (r *QueryRequest) Append(destination []byte) []byte {
	destination = append(r.Root.append(append(destination, Version)), r.SchemaHash[:]...)
	for _, field := range [...][]byte{r.Template, r.Arguments, r.Cursor} {
		destination = codec.AppendPrefixed(destination, field)
	}
	return r.Held.append(destination)
}

// Decode sets r from data.
func (r *QueryRequest) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		r.Root = readRootSelector(&reader)
		reader.ReadInto(r.SchemaHash[:])
		r.Template = reader.ReadPrefixed("template", MaxRequestBytes)
		r.Arguments = reader.ReadPrefixed("arguments", MaxRequestBytes)
		r.Cursor = reader.ReadPrefixed("cursor", MaxRequestBytes)
		r.Held = readFingerprints(&reader)
	})
}

// WriteWaitSeconds is the longest time for which a replica holds a WriteRequest.
const WriteWaitSeconds = 3

// WriteRequest submits signed writes, which may have been submitted before. The replica waits
// until each has a result under a certified root, or for WriteWaitSeconds, and then proves the
// presence or absence of every write's result under its newest root.
type WriteRequest struct {
	// KnownHeight is as in RootSelector.
	KnownHeight uint64
	// Writes holds encoded signed writes. A block executes those of one request in this order.
	Writes [][]byte
}

// Append appends the encoding of r.
func (r *WriteRequest) Append(destination []byte) []byte {
	return appendList(binary.AppendUvarint(append(destination, Version), r.KnownHeight), r.Writes)
}

// Decode sets r from data, and reuses the memory of r.Writes.
func (r *WriteRequest) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		r.KnownHeight = reader.ReadUvarint()
		r.Writes = readList(r.Writes[:0], &reader, "write", MaxWriteCount, MaxRequestBytes)
	})
}

// ResultsRequest asks for the proof of the presence or absence of write results, with all parts.
type ResultsRequest struct {
	Root RootSelector
	// Keys holds keys of the tree of results.
	Keys [][]byte
	// Waits makes the replica wait for the results as for a WriteRequest. Root then has no Height, PreferKnown or Lease.
	Waits bool
}

// Append appends the encoding of r.
func (r *ResultsRequest) Append(destination []byte) []byte {
	destination = appendList(r.Root.append(append(destination, Version)), r.Keys)
	if r.Waits {
		destination = append(destination, 1)
	}
	return destination
}

// Decode sets r from data, and reuses the memory of r.Keys.
func (r *ResultsRequest) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		r.Root = readRootSelector(&reader)
		r.Keys = readList(r.Keys[:0], &reader, "result key", MaxWriteCount, trie.MaxKeyBytes)
		r.Waits = reader.Remaining() > 0
		if !r.Waits {
			return
		}
		if value := reader.ReadUint8(); value != 1 {
			reader.Failf("the wait byte is %d, expected 1", value)
		}
		if r.Root.Height != 0 || r.Root.PreferKnown || r.Root.Lease {
			reader.Failf("a request that waits for results must select the newest root, without a lease")
		}
	})
}

// NonceRequest asks for a certified header that commits to Nonce, and so is newer than the request.
type NonceRequest struct {
	Nonce [32]byte
}

// Append appends the encoding of r.
func (r *NonceRequest) Append(destination []byte) []byte {
	return append(append(destination, Version), r.Nonce[:]...)
}

// Decode sets r from data.
func (r *NonceRequest) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() { reader.ReadInto(r.Nonce[:]) })
}

// EpochsRequest asks for the transitions that lead from Epoch, the client's newest, to later epochs.
type EpochsRequest struct {
	Epoch uint64
}

// Append appends the encoding of r.
func (r *EpochsRequest) Append(destination []byte) []byte {
	return binary.AppendUvarint(append(destination, Version), r.Epoch)
}

// Decode sets r from data.
func (r *EpochsRequest) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() { r.Epoch = reader.ReadUvarint() })
}
