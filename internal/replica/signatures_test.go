package replica

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

func TestVoterSkipsSignaturesOnlyUpToItsHighestCertificate(t *testing.T) {
	const certifiedHeight = 10
	p := newTestPipeline(t, 0)
	p.certificates.highest.Store(&certificate.Certificate{Header: certificate.Header{Height: certifiedHeight}})
	for name, test := range map[string]struct {
		height                          uint64
		isSigner, hasDiverged, expected bool
	}{
		"certified block":    {certifiedHeight, true, false, true},
		"uncertified block":  {certifiedHeight + 1, true, false, false},
		"non-voter":          {certifiedHeight + 1, false, false, true},
		"after a divergence": {certifiedHeight, true, true, false},
	} {
		p.isSigner.Store(test.isSigner)
		p.replica.hasDivergedWithoutChecks = test.hasDiverged
		if maySkip := p.maySkipSignatures(&checkedBlock{Block: consensus.Block{Position: consensus.Position{Height: test.height}}}); maySkip != test.expected {
			t.Errorf("%s: maySkipSignatures is %t, expected %t", name, maySkip, test.expected)
		}
	}
}

func TestVoterSkipsNoSignatureForACertificateFromBeforeItsStart(t *testing.T) {
	const certifiedHeight = 10
	p, stored := newTestPipeline(t, 0), &certificate.Certificate{Header: certificate.Header{Height: certifiedHeight}}
	p.certificates.recovered = map[uint64]*certificate.Certificate{certifiedHeight: stored}
	p.certificates.highest.Store(stored)
	if p.isSigner.Store(true); p.maySkipSignatures(&checkedBlock{}) {
		t.Error("maySkipSignatures is true, expected false")
	}
}

func TestOnlyTheFirstDivergenceIsBlamedOnSkippedSignatures(t *testing.T) {
	for name, test := range map[string]struct {
		reliesOnCertificates, hasUncertifiedCheckpoint, isSigner bool
		expected                                                 error
	}{
		"all checks":                            {false, false, true, certifier.ErrDiverged},
		"skipped checks":                        {true, false, true, errSkippedSignature},
		"uncertified checkpoint of a non-voter": {true, true, false, store.ErrCorrupt},
		"uncertified checkpoint of a voter":     {true, true, true, errSkippedSignature},
	} {
		p := newTestPipeline(t, 0)
		p.isSigner.Store(test.isSigner)
		if p.reliesOnCertificates.Store(test.reliesOnCertificates); test.hasUncertifiedCheckpoint {
			p.checkpointer.height.Store(1)
		}
		first, second := p.explainDivergence(certifier.ErrDiverged), p.explainDivergence(certifier.ErrDiverged)
		if !errors.Is(first, test.expected) || !errors.Is(second, certifier.ErrDiverged) {
			t.Errorf("%s: the errors are %v and %v, expected %v and %v", name, first, second, test.expected, certifier.ErrDiverged)
		}
	}
}

// startTestCertifier gives p a certifier with one signer, and returns the channel of its failure.
func startTestCertifier(t *testing.T, p *pipeline) (*certificate.SignerSet, <-chan error) {
	key, err := certificate.GenerateKey(rand.Reader)
	requireNoError(t, err)
	signers, err := certificate.NewSignerSet(0, 1, []certificate.Signer{{PublicKey: key.PublicKey(), Proof: key.ProvePossession()}})
	requireNoError(t, err)
	failure := make(chan error, 1)
	p.certifier, err = certifier.Start(certifier.Config{
		Key: key, SignerSet: signers, RecordPath: filepath.Join(t.TempDir(), "signed"), Send: func(...relay.Message) {},
		FindNextHop: func(leader uint32) uint32 { return leader }, OnCertificate: func(*certificate.Certificate) {}, OnFailure: func(err error) { failure <- err },
	})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, p.certifier.Close()) })
	return signers, failure
}

func TestPromotedVoterRequiresTheCertificateOfAnUncheckedBlock(t *testing.T) {
	p := newTestPipeline(t, 0)
	p.replica.intake = newIntake(certificate.ClusterID{}, 0)
	signers, failure := startTestCertifier(t, p)
	header := certificate.Header{Height: 10, NextSignerSetHash: signers.Hash()}
	block := &checkedBlock{Block: consensus.Block{Position: consensus.Position{Height: header.Height}}, content: &state.Block{Writes: [][]byte{{0}}}}
	p.parseWrites(block)
	p.certificates.highest.Store(&certificate.Certificate{Header: header})
	p.isSigner.Store(true)
	if p.confirmSkippedSignatures(block); !block.hasSkippedSignatures {
		t.Fatal("hasSkippedSignatures is false, expected true for a certified block")
	}
	header.StateRoot[0] ^= 1
	p.certifier.Executed(header, signers, false)
	var err error
	select {
	case err = <-failure:
	case <-time.After(15 * time.Second):
	}
	if !errors.Is(err, certifier.ErrDiverged) {
		t.Errorf("another root than the certified one gave the error %v, expected %v", err, certifier.ErrDiverged)
	}
}
