package injector

import (
	"context"
	"errors"
	"time"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

// slowStepTime is several block intervals, as for a step that reads from disk.
const slowStepTime = 400 * time.Millisecond

// maintenanceTask starts work that the cluster continues by itself over many blocks.
type maintenanceTask func(*heavyClient, context.Context) (finish func() error, err error)

func getMaintenanceFaults() map[string]injectFunc {
	newFault := func(start maintenanceTask) injectFunc {
		return func(r *round) (func() error, error) {
			heavy, err := r.getHeavyClient()
			if err != nil {
				return nil, err
			}
			return start(heavy, r.ctx)
		}
	}
	return map[string]injectFunc{
		"account-deletion": newFault((*heavyClient).startAccountDeletion), "schema-change": newFault((*heavyClient).startSchemaChanges),
		"slow-steps": func(r *round) (func() error, error) {
			r.minority = r.order
			return applyToMinority(slowDownSteps)(r)
		},
	}
}

func slowDownSteps(r *round, replica int) (func() error, error) {
	return setFaults(r, replica, config.Faults{StepCost: slowStepTime})
}

// StartMaintenance changes the schema and deletes accounts without a pause, in a cluster into which something else
// injects faults. finish ends both, and must return before the traffic's Finish.
func StartMaintenance(ctx context.Context, options traffic.Options) (finish func() error, err error) {
	heavy, err := newHeavyClient(ctx, options.Manifest, options.AdminKey, options.Recorder, options.Seed)
	if err != nil {
		return nil, err
	}
	running, stop := context.WithCancel(ctx)
	finishChanges, err := heavy.startSchemaChanges(running)
	if err != nil {
		stop()
		heavy.Close()
		return nil, err
	}
	deleted := make(chan error, 1)
	go func() {
		var err error
		for err == nil && running.Err() == nil {
			var finishDeletion func() error
			if finishDeletion, err = heavy.startAccountDeletion(ctx); err == nil {
				err = finishDeletion()
			}
		}
		deleted <- err
	}()
	return func() error {
		defer heavy.Close()
		stop()
		return errors.Join(finishChanges(), <-deleted)
	}, nil
}
