package replica

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// commitWrites gives p a running log of one voter, and returns its blocks up to the one after that with writes.
func commitWrites(t *testing.T, p *pipeline, writes ...[]byte) (blocks []consensus.Block) {
	directory, payloads := t.TempDir(), make(chan []byte, 1)
	payloads <- (&state.Block{Writes: writes}).Append(nil)
	position, err := consensus.NewGenesisPosition(consensus.Genesis{Voters: []uint32{0}})
	requireNoError(t, err)
	requireNoError(t, consensus.Bootstrap(directory, position))
	p.node, err = consensus.Open(consensus.Config{
		Directory: directory, Checkpoint: position, Logger: p.replica.logger, Send: func(...relay.Message) {},
		BuildPayload: func(int) []byte {
			select {
			case payload := <-payloads:
				return payload
			default:
				return nil
			}
		},
	})
	requireNoError(t, err)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		_ = p.node.Run(t.Context()) // NextBlock reports a stop.
	}()
	t.Cleanup(func() { <-stopped })
	p.position = position
	p.checkpointer = newCheckpointer(p)
	for len(blocks) < 2 || len(blocks[len(blocks)-2].Payload) == 0 {
		block, err := p.node.NextBlock(t.Context())
		requireNoError(t, err)
		blocks = append(blocks, block)
	}
	return blocks
}

func TestVoterChecksSkippedSignaturesBeforeAnUncertifiedCheckpoint(t *testing.T) {
	valid := signWrite(t, manifest.GenerateKey("ann")).Bytes
	forged := bytes.Clone(valid)
	forged[len(forged)-1] ^= 1
	for name, test := range map[string]struct {
		write    []byte
		isForged bool
	}{"valid": {valid, false}, "malformed": {valid[:1], false}, "forged": {forged, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newTestPipeline(t, 0)
			p.replica.intake = newIntake(certificate.ClusterID{}, 0)
			p.replica.settings.CheckpointInterval = config.Duration(time.Millisecond)
			p.replica.faults = newFaultInjector(t.TempDir())
			blocks := commitWrites(t, p, valid, test.write)
			skipped, certifiedHeight := &checkedBlock{Block: blocks[len(blocks)-2], hasSkippedSignatures: true}, blocks[len(blocks)-1].Height
			p.certificates.highest.Store(&certificate.Certificate{Header: certificate.Header{Height: certifiedHeight}})
			p.certificates.durableHeight.Store(certifiedHeight)
			p.isSigner.Store(true)
			startTestCertifier(t, p)
			p.confirmSkippedSignatures(skipped)
			fillUntilCheckpointIsNeeded(t, p.store)
			root := newTestRoot(skipped.Height, p.store.Latest())
			root.position, root.chain = skipped.Position, &checkpoint.Chain{}
			p.latest.Store(root)

			if p.checkpointer.close(true); p.checkpointer.height.Load() != 0 {
				t.Fatal("a shutdown saved the unchecked block, expected no checkpoint")
			}
			p.checkpointer = newCheckpointer(p)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			go func() {
				for p.checkpointer.height.Load() == 0 && ctx.Err() == nil {
					time.Sleep(time.Millisecond)
				}
				cancel()
			}()
			err, height := p.checkpointer.run(ctx), p.checkpointer.height.Load()
			if test.isForged && (!errors.Is(err, certifier.ErrDiverged) || height != 0) {
				t.Errorf("the checkpointer returned %v at height %d, expected a divergence and no checkpoint", err, height)
			}
			if !test.isForged && (err != nil || height != skipped.Height) {
				t.Errorf("the checkpointer returned %v at height %d, expected a checkpoint at height %d", err, height, skipped.Height)
			}
			if p.maySkipSignatures(skipped) {
				t.Error("maySkipSignatures is true, expected all checks until a certified checkpoint")
			}
			certified := newTestRoot(certifiedHeight, p.store.Latest()).withCertificate(p.certificates.highest.Load())
			certified.position, certified.chain = blocks[len(blocks)-1].Position, &checkpoint.Chain{}
			p.publisher.addCertified(certified)
			if requireNoError(t, p.checkpointer.saveNewest()); !p.maySkipSignatures(skipped) {
				t.Error("maySkipSignatures is false after a certified checkpoint, expected true")
			}
		})
	}
}

func TestRestartFromAnUncertifiedCheckpointRequiresTheStoredHeader(t *testing.T) {
	const checkpointHeight = 5
	directory := t.TempDir()
	requireNoError(t, cluster.Init(t.Context(), cluster.InitOptions{Directory: directory, Replicas: 1}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	r, err := New(Options{
		Directory: filepath.Join(directory, "replica-0"), Config: &config.Replica{}, PeerListener: listener, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	requireNoError(t, err)
	defer r.network.Close()
	opened, err := r.openStore(t.Context())
	requireNoError(t, err)
	opened.metadata.Position.Height = checkpointHeight
	requireNoError(t, errors.Join(opened.Checkpoint(opened.Latest(), opened.metadata.Encode()), opened.Close()))
	signers := r.genesis.GetSigners()
	header := certificate.Header{ClusterID: r.GetRoster().ClusterID, Height: checkpointHeight + 1, NextSignerSetHash: signers.Hash()}
	certificates, err := r.openCertificates()
	requireNoError(t, err)
	requireNoError(t, errors.Join(certificates.file.Write(&certificate.Certificate{Header: header, Signers: certificate.Bitmap("\x01")}), certificates.file.Close()))

	opened, err = r.openStore(t.Context())
	requireNoError(t, err)
	defer opened.Close()
	certificates, err = r.openCertificates()
	requireNoError(t, err)
	defer certificates.file.Close()
	p, err := r.newPipeline(newTestPipeline(t, checkpointHeight).node, opened, certificates)
	requireNoError(t, err)
	defer p.machine.Close()
	defer p.certifier.Close()
	header.StateRoot[0] ^= 1
	p.certifier.Executed(header, signers, false)
	select {
	case err = <-p.failure:
	case <-time.After(15 * time.Second):
	}
	if !errors.Is(err, certifier.ErrDiverged) {
		t.Fatalf("another root than the stored header's gave the error %v, expected %v", err, certifier.ErrDiverged)
	}
	if err = p.explainDivergence(err); !errors.Is(err, errSkippedSignature) {
		t.Errorf("the pipeline ends with %v, expected %v, which keeps a voter's state", err, errSkippedSignature)
	}
}
