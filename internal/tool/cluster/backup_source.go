package cluster

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

// backupCatchUpTimeout is how long a backup waits for a local replica to reach the newest root of any member.
const backupCatchUpTimeout = 10 * time.Second

// backupSource is a local replica. Its status is zero if it does not answer.
type backupSource struct {
	directory string
	status    api.Status
}

// getBackupHeight also accepts the status of an earlier release, which has no BackupHeight.
func getBackupHeight(status api.Status) uint64 {
	return max(status.BackupHeight, status.CertifiedHeight)
}

// getKnownHeight returns the height that a backup needs in order to have every certified state of which the replica knows.
func getKnownHeight(status api.Status) uint64 {
	return max(getBackupHeight(status), status.MissingHeight)
}

// selectBackupSources returns the directories of the local replicas, the most advanced first, and the status of
// the reachable member with the greatest certified height.
func selectBackupSources(ctx context.Context, local *localMembers) (directories []string, newest api.Status) {
	sources := fetchBackupSources(ctx, local.current)
	newest = slices.MaxFunc(sources, func(a, b backupSource) int { return cmp.Compare(getKnownHeight(a.status), getKnownHeight(b.status)) }).status
	for _, member := range fetchMemberStatuses(ctx, local.roster) {
		if member.Status != nil && getKnownHeight(*member.Status) > getKnownHeight(newest) {
			newest = *member.Status
		}
	}
	isRunning := func(source backupSource) bool { return source.status.State != "" }
	for deadline := time.Now().Add(backupCatchUpTimeout); getBackupHeight(sources[0].status) < getKnownHeight(newest) &&
		slices.ContainsFunc(sources, isRunning) && time.Now().Before(deadline); {
		time.Sleep(heightPollInterval)
		sources = fetchBackupSources(ctx, local.current)
	}
	for _, source := range sources {
		directories = append(directories, source.directory)
	}
	return directories, newest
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
		return cmp.Or(cmp.Compare(getBackupHeight(b.status), getBackupHeight(a.status)), cmp.Compare(b.status.CommittedHeight, a.status.CommittedHeight))
	})
	return sources
}

func fetchMemberStatuses(ctx context.Context, roster *membership.Roster) []EndpointStatus {
	members, _ := roster.ListMembers() // LoadRoster has validated the changes.
	target := &manifest.Manifest{ClusterID: roster.ClusterID}
	for _, member := range members {
		if member.Role != membership.Removed {
			target.Endpoints = append(target.Endpoints, member.Endpoint)
		}
	}
	return NewRemote(target, nil).FetchStatuses(ctx)
}
