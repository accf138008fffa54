package checkpoint

import (
	"bytes"
	"errors"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

// newEpochEnd returns a genesis chain and the metadata of the last block of its epoch.
func newEpochEnd(t testing.TB) (*Chain, *Metadata) {
	first, second := certificatetest.NewVoters(t, 0, 4), certificatetest.NewVoters(t, 1, 5)
	position, err := consensus.NewGenesisPosition(consensus.Genesis{Voters: []uint32{0, 1, 2, 3, 4}, Height: 9, Timestamp: 5})
	if err != nil {
		t.Fatal(err)
	}
	last := first.Certify(certificate.Header{Height: 9, Timestamp: 5, NextSignerSetHash: second.Set.Hash()})
	return &Chain{sets: []*certificate.SignerSet{first.Set}},
		&Metadata{position, last.Header.Hash(), last, []*certificate.Transition{certificate.NewTransition(last, second.Set)}}
}

func TestVerify(t *testing.T) {
	genesis, valid := newEpochEnd(t)
	if err := valid.Verify(genesis); err != nil {
		t.Fatal(err)
	}
	for name, alter := range map[string]func(*Metadata){
		"withheld transition": func(m *Metadata) { m.Transitions = nil },
		"repeated transition": func(m *Metadata) { m.Transitions = append(m.Transitions, m.Transitions[0]) },
		"other height":        func(m *Metadata) { m.Position.Height++ },
		"other header hash":   func(m *Metadata) { m.HeaderHash[0]++ },
		"other state root": func(m *Metadata) {
			m.Certificate.Header.StateRoot[0]++
			m.HeaderHash = m.Certificate.Header.Hash()
		},
		"unknown epoch": func(m *Metadata) {
			m.Certificate.Header.Epoch = 2
			m.HeaderHash = m.Certificate.Header.Hash()
		},
	} {
		altered, err := DecodeMetadata(valid.Encode())
		if err != nil {
			t.Fatal(err)
		}
		alter(altered)
		if err := altered.Verify(genesis); !errors.Is(err, certificate.ErrInvalid) {
			t.Errorf("%s: Verify returned %v, expected ErrInvalid", name, err)
		}
	}
}

func FuzzDecodeMetadata(f *testing.F) {
	_, valid := newEpochEnd(f)
	f.Add(valid.Encode())
	f.Add((&Metadata{Position: valid.Position}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := DecodeMetadata(data); err == nil && !bytes.Equal(decoded.Encode(), data) {
			t.Errorf("%x is accepted, but encodes as %x", data, decoded.Encode())
		}
	})
}
