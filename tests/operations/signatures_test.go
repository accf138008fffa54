package operations

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// encodeProfileOperation returns an operation, with its layout, on the profile of owner in the social schema.
func (f *fixture) encodeProfileOperation(kind write.Kind, owner string) write.Operation {
	s, err := schema.Parse([]byte(socialschema.JSON))
	requireNoError(f.t, err)
	profiles, err := s.FindCollection("profiles")
	requireNoError(f.t, err)
	profile, err := profiles.Encode(map[string]any{"id": owner, "owner": owner, "name": "", "bio": ""})
	requireNoError(f.t, err)
	layout, err := write.NewLayout(profiles, nil, profile)
	requireNoError(f.t, err)
	return write.Operation{Kind: kind, Collection: profiles.Name, Key: profile.Key, Body: profile.Body, Layout: layout}
}

// proposeForgedWrite has the leader, which is among proposers, add a write of the admin with a damaged signature to its blocks, until one is certified.
func (f *fixture) proposeForgedWrite(operation write.Operation, proposers []*cluster.Process) {
	clusterID := f.loadManifest().ClusterID
	unsigned := &write.Write{Account: f.key.Account, Expiry: time.Now().Add(proofjoin.DefaultWriteLifetime).UnixMicro(), Operations: []write.Operation{operation}}
	forged, err := write.Sign(unsigned, clusterID[:], f.key.PrivateKey)
	requireNoError(f.t, err)
	forged.GetSignature()[0] ^= 1
	// A valid write beside it shows that a block held both.
	unsigned.Operations = []write.Operation{f.encodeProfileOperation(write.Check, "absent")}
	unsigned.ID[0] = byte(operation.Kind)
	valid, err := write.Sign(unsigned, clusterID[:], f.key.PrivateKey)
	requireNoError(f.t, err)
	for _, process := range proposers {
		requireNoError(f.t, process.SetFaults(config.Faults{ExtraWrites: [][]byte{forged.Bytes, valid.Bytes}}))
	}
	_, err = f.session.Resolve(f.t.Context(), proofjoin.WriteID(valid.GetResultKey()))
	requireNoError(f.t, err)
	for _, process := range proposers {
		requireNoError(f.t, process.SetFaults(config.Faults{}))
	}
}

func (f *fixture) countSignatureReplays(index int) int {
	log, err := os.ReadFile(filepath.Join(f.Replicas[index].Directory, cluster.LogFileName))
	requireNoError(f.t, err)
	return strings.Count(string(log), "signatures are checked from now on")
}

func TestNonVotingReplicaRecoversFromAForgedWrite(t *testing.T) {
	t.Parallel()
	const promoted, nonVoting = 2, 3
	f := newFixture(t, clustertest.Start(t, cluster.InitOptions{Replicas: 2, NonVoting: 2}), proofjoin.Options{})
	mustRunCommand(t, f.getMemberArguments("promote", "2", "--quorum", "3")...)
	f.waitForStatus(promoted, "is in epoch 1", func(status api.Status) bool { return status.Epoch == 1 })
	f.mustWriteProfiles(3)

	f.proposeForgedWrite(write.Operation{Kind: write.CreateAccount, Account: &write.Account{Owner: "forged", Keys: []write.PublicKey{write.GetPublicKey(f.key.PrivateKey)}}}, f.Replicas)
	f.requireAcknowledged(nonVoting)
	if count := f.countSignatureReplays(nonVoting); count != 0 {
		t.Errorf("a forged account caused %d replays, expected its signature to be checked at once", count)
	}

	f.proposeForgedWrite(f.encodeProfileOperation(write.Import, "forged"), f.Replicas)
	f.requireAcknowledged(promoted, nonVoting)
	if voterCount, nonVotingCount := f.countSignatureReplays(promoted), f.countSignatureReplays(nonVoting); voterCount != 0 || nonVotingCount != 1 {
		t.Errorf("the promoted and the non-voting replica replayed %d and %d times, expected 0 and 1", voterCount, nonVotingCount)
	}
}

func TestLeaderProposesNoForgedWriteOfANonVoter(t *testing.T) {
	t.Parallel()
	const honest, dishonest = 1, 2
	f := newFixture(t, clustertest.Start(t, cluster.InitOptions{Replicas: 1, NonVoting: 2}), proofjoin.Options{})
	f.mustWriteProfiles(3)
	f.Replicas[dishonest].Kill()
	network, clusterID := f.startMockMember(dishonest, func(relay.Message) {}), f.loadManifest().ClusterID
	signWrite := func(operation write.Operation) *write.Signed {
		unsigned := &write.Write{Account: f.key.Account, Expiry: time.Now().Add(proofjoin.DefaultWriteLifetime).UnixMicro(), Operations: []write.Operation{operation}}
		signed, err := write.Sign(unsigned, clusterID[:], f.key.PrivateKey)
		requireNoError(t, err)
		return signed
	}
	forged, valid := signWrite(f.encodeProfileOperation(write.Import, "forged")), signWrite(f.encodeProfileOperation(write.Check, "absent"))
	forged.GetSignature()[0] ^= 1
	// The valid write shows that the leader has handled the earlier request.
	clustertest.WaitUntil(t, "the valid write has a result", func() error {
		for _, signed := range []*write.Signed{forged, valid} {
			const emptyRequestHeaderBytes = 1 + 8 + 5
			payload := (&state.Block{Writes: [][]byte{signed.Bytes}}).Append(make([]byte, emptyRequestHeaderBytes))
			network.Send(relay.Message{To: 0, Channel: relay.ChannelWrites, Payload: payload})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := f.session.Resolve(ctx, proofjoin.WriteID(valid.GetResultKey()))
		return err
	})
	f.requireAcknowledged(honest)
	if count := f.countSignatureReplays(honest); count != 0 {
		t.Errorf("the other non-voter replayed %d times, expected 0", count)
	}
}

func TestLaggingVoterRecoversFromAForgedWrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.mustWriteProfiles(3)
	leader := f.findLeader()
	lagging, other := (leader+1)%4, (leader+2)%4
	requireNoError(t, f.Replicas[lagging].SetFaults(config.Faults{ExecutionDelay: 3 * time.Second}))
	f.waitForStatus(lagging, "lags", func(status api.Status) bool { return status.RootAgeSeconds > 2 })

	// A slow machine may certify a forged write after the delay. The voter then checks it, so the test sends another.
	proposers := slices.Delete(slices.Clone(f.Replicas), lagging, lagging+1)
	clustertest.WaitUntil(t, "the lagging voter skips the check of a forged write", func() error {
		f.proposeForgedWrite(f.encodeProfileOperation(write.Import, "forged"), proposers)
		if f.countSignatureReplays(lagging) == 0 {
			return errors.New("it has not replayed its log")
		}
		return nil
	})
	requireNoError(t, f.Replicas[lagging].SetFaults(config.Faults{}))
	f.waitUntilVoting(lagging)
	f.Replicas[other].Kill()
	f.mustWriteProfiles(3) // Each certificate now needs the voter that had diverged.
	f.requireAcknowledged(lagging)
	if count := f.countSignatureReplays(lagging); count != 1 {
		t.Errorf("the lagging voter replayed %d times, expected 1", count)
	}
}
