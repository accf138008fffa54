package cluster

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// backupCatchUpTimeout is how long a backup waits for a local replica to open its state, or to execute a further block of its log.
const backupCatchUpTimeout = 10 * time.Second

// backupSource is a local replica. Its status is zero if it does not answer.
type backupSource struct {
	directory string
	status    api.Status
}

// selectBackupSources returns the directories of the local replicas, the most advanced first. Unless allowsLoss is set,
// each establishes by itself that its state has every acknowledged write.
func selectBackupSources(ctx context.Context, local *localMembers, allowsLoss bool) (directories []string, err error) {
	for _, source := range waitForReplays(func() []backupSource { return fetchBackupSources(ctx, local.current) }) {
		if source.status.State != "" && !source.status.ConfirmsBackups && !allowsLoss {
			return nil, fmt.Errorf("%s runs an earlier release, which cannot establish that a backup is complete; use the command of that release, or pass --allow-loss", source.directory)
		}
		directories = append(directories, source.directory)
	}
	return directories, nil
}

func isOpeningState(source backupSource) bool {
	return source.status.State == api.Starting && source.status.ExecutedHeight == 0
}

// waitForReplays returns the result of fetch, once the replicas without a leader have opened their states and
// executed their logs, or make no progress. Their order is not known before that.
func waitForReplays(fetch func() []backupSource) []backupSource {
	var deadline time.Time
	openDeadline := time.Now().Add(backupCatchUpTimeout)
	for minBacklog := uint64(math.MaxUint64); ; time.Sleep(heightPollInterval) {
		sources := fetch()
		awaitsState := slices.ContainsFunc(sources, isOpeningState) && !slices.ContainsFunc(sources, isServingWithLeader)
		if awaitsState && time.Now().Before(openDeadline) {
			continue
		}
		var backlog uint64
		for _, source := range sources {
			if status := source.status; status.Leader == nil && status.ExecutedHeight > 0 {
				backlog += max(status.CommittedHeight, status.ExecutedHeight) - status.ExecutedHeight
			}
		}
		if backlog < minBacklog {
			minBacklog, deadline = backlog, time.Now().Add(backupCatchUpTimeout)
		}
		if backlog == 0 || time.Now().After(deadline) {
			return sources
		}
	}
}

func isServingWithLeader(source backupSource) bool {
	return source.status.State == api.Serving && source.status.Leader != nil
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
