package operations

// These tests are about clusters that an earlier release grew from one voter, which rules version 4 refuses to do.

import (
	"errors"
	"net/http"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

var rulesVersion3Faults = config.Faults{RulesVersion: uint8(state.RulesVersion3)}

// startSoleVoterOfRulesVersion3 starts a cluster whose first voter proposes blocks as release 57db603 does.
func startSoleVoterOfRulesVersion3(t *testing.T, nonVoterCount int) *fixture {
	created := clustertest.Init(t, cluster.InitOptions{Replicas: 1, NonVoting: nonVoterCount})
	requireNoError(t, created.Replicas[0].SetFaults(rulesVersion3Faults))
	clustertest.StartAll(t, created)
	return newFixture(t, created, proofjoin.Options{})
}

// recordPromotion writes the promotion of replica 1 without the checks of the `member` commands. It replaces the voter at replacedIndex unless that is nil.
func (f *fixture) recordPromotion(quorum int, replacedIndex *uint32) error {
	admin, err := cluster.NewRemote(f.loadManifest(), nil).NewAdmin(f.t.Context(), f.key)
	requireNoError(f.t, err)
	change := membership.Change{Member: admin.Current.Members[1], Quorum: quorum, Replaces: replacedIndex}
	change.Member.Role = membership.Voter
	request, err := membership.EncodeChanges([]membership.Change{change})
	requireNoError(f.t, err)
	roster, err := membership.LoadRoster(f.getRosterPath(0))
	requireNoError(f.t, err)
	// The fixture's client stays in epoch 0, as it does while a command runs.
	client, key := clustertest.OpenClient(f.t, f.Cluster, proofjoin.Options{})
	operation := write.Operation{Kind: write.SetMembership, Body: request, Condition: write.Condition{Kind: write.IfAbsent}}
	if len(admin.Current.Members) > len(roster.Genesis.Members) {
		operation.Condition.Kind = write.IfPresent
	}
	_, err = client.NewSession().Write(f.t.Context(), key, proofjoin.NewEncodedOperation(operation))
	return err
}

// waitUntilEpoch1IsCertified waits for what a `member` command waits for: a certificate after the change has taken effect.
func (f *fixture) waitUntilEpoch1IsCertified() {
	changed := f.waitForStatus(1, "is in epoch 1", func(status api.Status) bool { return status.Epoch == 1 && !status.IsJoint })
	f.waitForStatus(1, "has a later certificate", func(status api.Status) bool { return status.CertifiedHeight > changed.CertifiedHeight })
}

// promoteSecondVoter promotes replica 1 in a cluster of startSoleVoterOfRulesVersion3.
func (f *fixture) promoteSecondVoter() {
	requireNoError(f.t, f.recordPromotion(2, nil))
	f.waitUntilEpoch1IsCertified()
}

// replaceSoleVoter replaces replica 0 with replica 1 in a cluster of startSoleVoterOfRulesVersion3.
func (f *fixture) replaceSoleVoter() {
	requireNoError(f.t, f.recordPromotion(1, new(uint32(0))))
	f.waitUntilEpoch1IsCertified()
}

// The promotion is recorded, and cannot finish before the upgrade because the new voter is stopped.
func TestGrowthThatAnEarlierReleaseBeganFinishesAndContinues(t *testing.T) {
	t.Parallel()
	f := startSoleVoterOfRulesVersion3(t, 2)
	f.mustWriteProfiles(1)
	requireNoError(t, errors.Join(f.Replicas[1].Stop(), f.recordPromotion(2, nil)))
	f.Kill()
	requireNoError(t, errors.Join(f.Replicas[0].SetFaults(config.Faults{}), f.Replicas[2].Start()))
	f.startReplicas(0, 1)
	f.waitUntilEpoch1IsCertified()
	f.requireAcknowledged(0, 1, 2)
	mustRunCommand(t, f.getMemberArguments("replace", "0", "2")...)
	f.requireAcknowledged(1, 2)
}

// growFromOneVoter adds and promotes replica 1, and writes a profile that both voters certify.
func (f *fixture) growFromOneVoter() {
	requireNoError(f.t, f.Replicas[f.addMember()].Start())
	f.waitForStatus(1, "serves", func(status api.Status) bool { return status.State == api.Serving })
	f.promoteSecondVoter()
	f.mustWriteProfiles(1)
}

func TestOldDataOfTheFirstVoterDoesNotForkAGrownCluster(t *testing.T) {
	t.Parallel()
	f := startSoleVoterOfRulesVersion3(t, 0)
	rollBack := f.copyReplicaDirectory(f.Replicas[0].DataDirectory())
	f.growFromOneVoter()
	f.Kill()
	rollBack()
	requireNoError(t, f.Replicas[0].Start())
	f.waitForReason(0, "the voters changed at height")
	f.startReplicas(1)
	f.waitUntilVoting(0)
	f.requireAcknowledged(0, 1)
}

func TestOldDirectoryOfTheFirstVoterLearnsOfTheRunningVoters(t *testing.T) {
	t.Parallel()
	f := startSoleVoterOfRulesVersion3(t, 0)
	rollBack := f.copyReplicaDirectory(f.Replicas[0].Directory)
	f.growFromOneVoter()
	f.Replicas[0].Kill()
	rollBack()
	f.startReplicas(0)
	f.requireAcknowledged(0, 1)
}

func TestOldDirectoryOfTheFirstVoterAsksAllOfItsNonVoters(t *testing.T) {
	t.Parallel()
	const stoppedCount = 9
	f := startSoleVoterOfRulesVersion3(t, 1)
	for range stoppedCount {
		f.addMember()
	}
	rollBack := f.copyReplicaDirectory(f.Replicas[0].Directory)
	f.promoteSecondVoter()
	f.mustWriteProfiles(1)
	f.Replicas[0].Kill()
	rollBack()
	f.startReplicas(0)
	f.requireAcknowledged(0, 1)
}

func TestSecondChainOfTheFirstVoterStopsWhenAnotherVoterReturns(t *testing.T) {
	t.Parallel()
	for name, nonVoterCount := range map[string]int{"unknown member": 0, "known member": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startSoleVoterOfRulesVersion3(t, nonVoterCount)
			rollBack := f.copyReplicaDirectory(f.Replicas[0].Directory)
			if nonVoterCount == 0 {
				f.growFromOneVoter()
			} else {
				f.promoteSecondVoter()
			}
			endHeight := f.waitForStatus(1, "serves epoch 1", func(status api.Status) bool { return status.Epoch == 1 }).CertifiedHeight
			f.Kill()
			rollBack()
			f.startReplicas(0)
			f.waitForStatus(0, "has passed the end of epoch 0", func(status api.Status) bool { return status.CertifiedHeight > endHeight+1 })
			requireNoError(t, f.Replicas[1].Start())
			f.waitForReason(0, "has continued alone")
			if result := sendRequest(t, http.MethodGet, f.getEndpoint(0)+api.ReadyPath, nil); result.statusCode == http.StatusOK {
				t.Error("the stopped replica is ready")
			}
			requireNoError(t, errors.Join(f.Replicas[1].Stop(), f.Replicas[0].Stop(), f.Replicas[0].Start()))
			f.waitForReason(0, "has continued alone")
		})
	}
}

// The copy holds all that the only voter of epoch 0 ever knew. See journal/bugs/old-disk-forked-a-grown-cluster.md.
func TestOldDirectoryOfTheFirstVoterForksWhileTheOthersAreDown(t *testing.T) {
	t.Parallel()
	f := startSoleVoterOfRulesVersion3(t, 0)
	rollBack := f.copyReplicaDirectory(f.Replicas[0].Directory)
	f.growFromOneVoter()
	f.Kill()
	rollBack()
	f.startReplicas(0)
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Endpoints: []string{f.getEndpoint(0)}})
	if owners, err := listOwners(t.Context(), client.NewSession()); err != nil || len(owners) != 0 {
		t.Fatalf("the answer is %v with error %v, expected a verified answer without the acknowledged profile", owners, err)
	}
}
