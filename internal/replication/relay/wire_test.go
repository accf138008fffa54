package relay

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"
)

// FuzzPacket checks that a packet has one encoding, and that a router survives any packet and then
// emits only packets that decode.
func FuzzPacket(f *testing.F) {
	hashes := []bodyHash{sha256.Sum256([]byte("block"))}
	for _, packet := range []wirePacket{
		{status: &linkStatus{
			hearsReceiver: true, needsLink: true, slowedPeers: []uint32{2, 9}, isMonitored: true, hasBodySource: true, width: 4, timestamp: 7, echo: echo{1, 300},
			source: 5, hasSource: true, dependents: []uint32{1, 8},
			reach: [tierCount]reach{{[]uint32{0, 3, 5}, []byte{0, 1, 2}}, {[]uint32{0, 2, 3, 5, 9}, []byte{0, 1, 1}}},
		}},
		{envelopes: []envelope{{isBroadcast: true, from: []uint32{1}, to: []uint32{0, 2, 3, 9}, payload: []byte("append"), hashes: hashes}}, bodies: [][]byte{[]byte("block")}},
		{fetches: hashes, envelopes: []envelope{{hopCount: 1, from: []uint32{1, 5, 9}, to: []uint32{2}}}},
	} {
		f.Add(slices.Concat(packet.encode()...), true)
	}
	f.Fuzz(func(t *testing.T, data []byte, bulk bool) {
		packet, err := decodePacket(data)
		if err != nil {
			return
		}
		if encoded := slices.Concat(packet.encode()...); !bytes.Equal(encoded, data) {
			t.Fatalf("input %x encodes as %x", data, encoded)
		}
		now := time.Unix(1_800_000_000, 0)
		router, err := NewRouter(now, 0, []uint32{1, 2, 3, 4, 5, 8, 9, 11})
		if err != nil {
			t.Fatal(err)
		}
		if err := router.Receive(now, 1, bulk, data); err != nil {
			t.Fatal(err)
		}
		for range 8 {
			output := router.Flush(now)
			for _, sent := range output.Packets {
				if _, err := decodePacket(slices.Concat(sent.Segments...)); err != nil {
					t.Fatal(err)
				}
			}
			now = output.Deadline
		}
	})
}

func FuzzHello(f *testing.F) {
	f.Add((&hello{version: ProtocolVersion, replica: 3, lane: laneBulk, refusal: "cause"}).encode()[0])
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeHello(data); err == nil && !bytes.Equal(decoded.encode()[0], data) {
			t.Fatalf("input %x encodes as %x", data, decoded.encode()[0])
		}
	})
}

func TestBodyCacheIsBounded(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	router, err := NewRouter(now, 0, nil)
	if err != nil {
		t.Fatal(err)
	}
	cache := &router.cache
	const bodyBytes = 1 << 20
	var hashes []bodyHash
	for index := range bodyCacheBytes/bodyBytes + 2 {
		// Bodies that differ only in the middle have equal fingerprints.
		data := make([]byte, bodyBytes)
		data[bodyBytes/2] = byte(index)
		hashes = append(hashes, cache.intern(now, data).hash)
		if hashes[index] != sha256.Sum256(data) {
			t.Fatalf("body %d was taken for another one", index)
		}
	}
	router.Flush(now)
	if cache.byteCount > bodyCacheBytes || cache.find(now, hashes[0]) != nil || cache.find(now, hashes[len(hashes)-1]) == nil {
		t.Errorf("the cache holds %d bytes, expected the newest bodies within %d", cache.byteCount, bodyCacheBytes)
	}
	router.Flush(now.Add(bodyLifetime))
	if cache.byteCount != 0 || len(cache.byHash) != 0 || len(cache.byFingerprint) != 0 {
		t.Errorf("the cache holds %d bytes after bodyLifetime, expected 0", cache.byteCount)
	}
}
