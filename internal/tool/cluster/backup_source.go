package cluster

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// backupCatchUpTimeout is how long a backup waits for a local replica to reach the newest root of any member.
const backupCatchUpTimeout = 10 * time.Second

// backupSource is a local replica. Its status is zero if it does not answer.
type backupSource struct {
	directory string
	status    api.Status
}

// getKnownHeight returns the height that a backup needs in order to have every certified state of which the replica knows.
func getKnownHeight(status api.Status) uint64 {
	return max(status.BackupHeight, status.MissingHeight)
}

// selectBackupSources returns the directories of the local replicas, the most advanced first, and the statuses
// that all reachable members had at the start.
func selectBackupSources(ctx context.Context, local *localMembers) (directories []string, statuses []api.Status) {
	sources, statuses := waitForReplays(func() ([]backupSource, []api.Status) { return fetchSourcesAndStatuses(ctx, local) })
	var requiredHeight uint64
	for _, status := range statuses {
		requiredHeight = max(requiredHeight, getKnownHeight(status), status.LoggedWriteHeight)
	}
	isRunning := func(source backupSource) bool { return source.status.State != "" }
	for deadline := time.Now().Add(backupCatchUpTimeout); sources[0].status.BackupHeight < requiredHeight &&
		slices.ContainsFunc(sources, isRunning) && time.Now().Before(deadline); {
		time.Sleep(heightPollInterval)
		sources = fetchBackupSources(ctx, local.current)
	}
	for _, source := range sources {
		directories = append(directories, source.directory)
	}
	return directories, statuses
}

// fetchSourcesAndStatuses returns the local replicas, and the statuses of those and of all reachable members.
func fetchSourcesAndStatuses(ctx context.Context, local *localMembers) (sources []backupSource, statuses []api.Status) {
	sources = fetchBackupSources(ctx, local.current)
	for _, source := range sources {
		statuses = append(statuses, source.status)
	}
	for _, member := range fetchMemberStatuses(ctx, local.roster) {
		if member.Status != nil {
			statuses = append(statuses, *member.Status)
		}
	}
	return sources, statuses
}

// isOpeningState reports whether a replica has not yet opened the state from which it replays its log.
func isOpeningState(status api.Status) bool {
	return status.State == api.Starting && status.HasUnexaminedLog && status.ExecutedHeight == 0
}

// waitForReplays returns the result of fetch, once the members without a leader have opened their states and
// executed their logs, or make no progress. LoggedWriteHeight is incomplete before that.
func waitForReplays(fetch func() ([]backupSource, []api.Status)) ([]backupSource, []api.Status) {
	var deadline time.Time
	openDeadline := time.Now().Add(backupCatchUpTimeout)
	for minBacklog := uint64(math.MaxUint64); ; time.Sleep(heightPollInterval) {
		sources, statuses := fetch()
		awaitsState := slices.ContainsFunc(statuses, isOpeningState) && !slices.ContainsFunc(statuses, isServingWithLeader)
		if awaitsState && time.Now().Before(openDeadline) {
			continue
		}
		var backlog uint64
		for _, status := range statuses {
			if status.Leader == nil && status.ExecutedHeight > 0 {
				backlog += max(status.CommittedHeight, status.ExecutedHeight) - status.ExecutedHeight
			}
		}
		if backlog < minBacklog {
			minBacklog, deadline = backlog, time.Now().Add(backupCatchUpTimeout)
		}
		if backlog == 0 || time.Now().After(deadline) {
			return sources, statuses
		}
	}
}

// isServingWithLeader reports whether a replica follows the log of a majority, which has every acknowledged write.
func isServingWithLeader(status api.Status) bool {
	return status.State == api.Serving && status.Leader != nil
}

// checkBackupHeader returns an error if one of statuses shows a later certified state or a later write than header,
// or cannot rule one out.
func checkBackupHeader(header *certificate.Header, statuses []api.Status) error {
	newest := slices.MaxFunc(statuses, func(a, b api.Status) int {
		return cmp.Or(cmp.Compare(getKnownHeight(a), getKnownHeight(b)), cmp.Compare(a.BackupHeight, b.BackupHeight))
	})
	if header.Height < getKnownHeight(newest) && hex.EncodeToString(header.StateRoot[:]) != newest.MissingRoot {
		advice := "back up that replica"
		if newest.BackupHeight < getKnownHeight(newest) {
			advice = "it has only the certificate, so start a replica that has that state and back it up"
		}
		return fmt.Errorf("its state has height %d and would lack the writes after %s, because replica %d has certified height %d; %s, or pass --allow-loss",
			header.Height, header.Time().UTC().Format(time.RFC3339), newest.Replica, getKnownHeight(newest), advice)
	}
	for _, status := range statuses {
		if header.Height < status.LoggedWriteHeight {
			return fmt.Errorf("its state has height %d, and the log of replica %d has writes at height %d that may have been acknowledged; pass --allow-loss to back it up anyway",
				header.Height, status.Replica, status.LoggedWriteHeight)
		}
	}
	if slices.ContainsFunc(statuses, isServingWithLeader) {
		return nil
	}
	for _, status := range statuses {
		if status.HasUnexaminedLog {
			return fmt.Errorf("its state has height %d, and replica %d, which is %s, cannot tell whether its log has later writes that were acknowledged; pass --allow-loss to back it up anyway",
				header.Height, status.Replica, status.State)
		}
	}
	return nil
}

// fetchBackupSources returns the replicas in directories, the most advanced first.
func fetchBackupSources(ctx context.Context, directories []string) []backupSource {
	sources := make([]backupSource, len(directories))
	// The download reports why a replica does not answer.
	_ = runForEach(len(sources), func(index int) error {
		sources[index].directory = directories[index]
		sources[index].status, _ = NewProcess(directories[index], StartOptions{}).FetchStatus(ctx)
		return nil
	})
	slices.SortStableFunc(sources, func(a, b backupSource) int {
		return cmp.Or(cmp.Compare(b.status.BackupHeight, a.status.BackupHeight), cmp.Compare(b.status.CommittedHeight, a.status.CommittedHeight))
	})
	return sources
}

// fetchMemberStatuses also asks the outgoing members, which acknowledge writes until their removal takes effect.
func fetchMemberStatuses(ctx context.Context, roster *membership.Roster) []EndpointStatus {
	current, _ := roster.Genesis.Apply(roster.Changes) // LoadRoster has validated the changes.
	remote := NewRemote(&manifest.Manifest{ClusterID: roster.ClusterID, Endpoints: listEndpoints(current)}, nil)
	statuses := remote.FetchStatuses(ctx)
	settledCount, isAsked := uint64(roster.GetSettledChangeCount()), map[string]bool{}
	for _, entry := range statuses {
		if isAsked[entry.Endpoint] = true; entry.Status != nil && !entry.IsJoint {
			settledCount = max(settledCount, min(entry.MembershipChanges, uint64(len(roster.Changes))))
		}
	}
	settled, _ := roster.Genesis.Apply(roster.Changes[:settledCount])
	var outgoing []string
	// FetchStatuses also omits the members that only a newer roster removes.
	for index, member := range current.Members {
		if !isAsked[member.Endpoint] && (index >= len(settled.Members) || settled.Members[index].Role != membership.Removed) {
			outgoing = append(outgoing, member.Endpoint)
		}
	}
	return append(statuses, remote.fetchStatuses(ctx, outgoing)...)
}
