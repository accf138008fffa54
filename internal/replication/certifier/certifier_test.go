package certifier

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/replication/slotfile"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

func readRecordFile(t *testing.T, path string) *recordFile {
	t.Helper()
	opened, err := openRecordFile(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.file.Close() })
	return opened
}

func TestRecordFileSurvivesDamage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "signed")
	for height := range uint64(5) {
		opened := readRecordFile(t, path)
		if opened.corrupt || opened.record.Height != height {
			t.Fatalf("record is %+v, expected height %d", opened.record, height)
		}
		if err := opened.write(&Record{Height: height + 1}); err != nil {
			t.Fatal(err)
		}
	}
	intact, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	replaceContent := func(content []byte) {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	const recordBytes, recordSlotBytes = 53, 4096
	for slot, expected := range []uint64{5, 4} {
		for offset := range recordBytes {
			torn := slices.Clone(intact)
			torn[slot*recordSlotBytes+offset] ^= 1
			replaceContent(torn)
			if opened := readRecordFile(t, path); opened.record.Height != expected {
				t.Fatalf("byte %d of slot %d changed: height is %d, expected %d", offset, slot, opened.record.Height, expected)
			}
		}
	}
	replaceContent(intact[:10])
	if opened := readRecordFile(t, path); !opened.corrupt || opened.record != (Record{}) {
		t.Errorf("a truncated file has record %+v, expected an empty one that is marked corrupt", opened.record)
	}
	future := append([]byte{2}, intact[1:recordBytes-4]...)
	replaceContent(binary.BigEndian.AppendUint32(future, crc32.ChecksumIEEE(future)))
	if _, err := openRecordFile(path); !errors.Is(err, slotfile.ErrUnknownVersion) || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("error is %v, expected one that names format version 2", err)
	}
}

// startSoleVoter returns a certifier, and a function that waits for its next certified height or failure.
func startSoleVoter(t *testing.T, voters *certificatetest.Voters, path string) (*Certifier, func() any) {
	events := make(chan any, 10)
	started, err := Start(Config{
		Key: voters.Keys[0], SignerSet: voters.Set, RecordPath: path, Send: func(...relay.Message) {},
		OnCertificate: func(formed *certificate.Certificate) { events <- formed.Header.Height },
		OnFailure:     func(err error) { events <- err },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { started.Close() })
	return started, func() any {
		select {
		case event := <-events:
			return event
		case <-time.After(15 * time.Second):
			return "timeout"
		}
	}
}

func TestCertifierKeepsRecordAcrossRestart(t *testing.T) {
	voters, path := certificatetest.NewVoters(t, 0, 1), filepath.Join(t.TempDir(), "signed")
	first, waitForEvent := startSoleVoter(t, voters, path)
	header := certificate.Header{Height: 1, NextSignerSetHash: voters.Set.Hash()}
	first.Executed(header, voters.Set, false)
	first.EnableSigning()
	if event := waitForEvent(); event != uint64(1) || readRecordFile(t, path).record.HeaderHash != header.Hash() {
		t.Fatalf("event is %v, expected a certificate of the recorded header at height 1", event)
	}
	first.Close()

	second, waitForEvent := startSoleVoter(t, voters, path)
	second.EnableSigning()
	header.StateRoot[0]++
	second.Executed(header, voters.Set, false)
	header.Height, header.PreviousHash = 2, header.Hash()
	second.Executed(header, voters.Set, false)
	if event := waitForEvent(); event != uint64(2) {
		t.Fatalf("event is %v, expected no second certificate at height 1, and one at height 2", event)
	}
	second.Executed(header, voters.Set, false)
	if err, ok := waitForEvent().(error); !ok || !strings.Contains(err.Error(), "does not extend") {
		t.Errorf("error is %v, expected a failure for the repeated header", err)
	}
}

func TestCertifierSignsNothingWhenRecordFails(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 1)
	started, waitForEvent := startSoleVoter(t, voters, filepath.Join(t.TempDir(), "signed"))
	started.record.file.Close()
	started.EnableSigning()
	started.Executed(certificate.Header{Height: 1, NextSignerSetHash: voters.Set.Hash()}, voters.Set, false)
	if err, ok := waitForEvent().(error); !ok || !strings.Contains(err.Error(), "write the record") {
		t.Errorf("error is %v, expected a failure to write the record", err)
	}
}

func TestCoreSignsOnlyWhenEnabled(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 1)
	core := NewCore(CoreConfig{Scheme: NewScheme(voters.Keys[0]), SignerSet: voters.Set})
	core.Executed(certificate.Header{Height: 1, NextSignerSetHash: voters.Set.Hash()}, voters.Set, false)
	for _, enabled := range []bool{false, true} {
		if output, err := core.Flush(time.Now()); err != nil || (output.Record != nil) != enabled || len(output.Messages) > 0 {
			t.Errorf("enabled is %v: output is %+v with error %v", enabled, output, err)
		}
		core.EnableSigning()
	}
}

func TestLateHeaderIsSignedOnlyWithoutNonces(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 1)
	for _, test := range []struct {
		nonceRoot        certificate.Hash
		isLate, expected bool
	}{{emptyNonceRoot, true, true}, {certificate.Hash{1}, false, true}, {certificate.Hash{1}, true, false}} {
		core := NewCore(CoreConfig{Scheme: NewScheme(voters.Keys[0]), SignerSet: voters.Set})
		core.EnableSigning()
		core.Executed(certificate.Header{Height: 1, NonceRoot: test.nonceRoot, NextSignerSetHash: voters.Set.Hash()}, voters.Set, test.isLate)
		if output, err := core.Flush(time.Now()); err != nil || output.Record == nil {
			t.Fatalf("output is %+v with error %v, expected a record", output, err)
		}
		core.Persisted()
		if output, err := core.Flush(time.Now()); err != nil || (len(output.Certificates) == 1) != test.expected {
			t.Errorf("%+v: output is %+v with error %v", test, output, err)
		}
	}
}

// FuzzReceive checks that a message has one encoding, and that none stops a core or makes it accept
// a header that no quorum signed.
func FuzzReceive(f *testing.F) {
	voters := certificatetest.NewVoters(f, 0, 4)
	header := certificate.Header{Height: 1, NextSignerSetHash: voters.Set.Hash()}
	f.Add((&message{kind: kindCertificate, certificate: voters.Certify(header, 0, 1)}).encode())
	f.Add((&message{kind: kindSubtree, header: header, aggregate: voters.Keys[1].SignShare(&header, 1)}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := decodeMessage(payload); err == nil && !bytes.Equal(decoded.encode(), payload) {
			t.Fatalf("input %x encodes as %x", payload, decoded.encode())
		}
		core := NewCore(CoreConfig{Scheme: NewScheme(voters.Keys[0]), SignerSet: voters.Set, FindNextHop: func(leader uint32) uint32 { return leader }})
		core.SetLeader(2)
		core.Executed(header, voters.Set, false)
		core.Receive(time.Now(), relay.Message{From: 1, Payload: payload})
		if output, err := core.Flush(time.Now()); err != nil || len(output.Certificates) > 0 {
			t.Fatalf("output is %+v with error %v", output, err)
		}
	})
}
