package traffic

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/tests/faults/history"
)

const (
	stallProbeInterval = 20 * time.Millisecond
	// minStall is the shortest delay that is recorded.
	minStall = 100 * time.Millisecond
)

// recordStalls records, until ctx ends, each time that a timer fires late or that an fsync in
// directory is slow. They show whether other load on the machine caused a timing violation.
func recordStalls(ctx context.Context, recorder *history.Recorder, directory string) error {
	file, err := os.CreateTemp(directory, "fsync-probe-")
	if err != nil {
		return err
	}
	defer func() { _ = errors.Join(file.Close(), os.Remove(file.Name())) }()
	measure := func(resource string, operation func() error) error {
		start := recorder.Now()
		err := operation()
		if end := recorder.Now(); end.Sub(start) > minStall {
			recorder.Record(history.Event{Stall: &history.Stall{Resource: resource, Start: start, End: end}})
		}
		return err
	}
	var group errgroup.Group
	group.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			err = measure("scheduler", func() error { time.Sleep(stallProbeInterval); return nil })
		}
		return err
	})
	group.Go(func() (err error) {
		for err == nil && Sleep(ctx, minStall) {
			err = measure("disk", func() error {
				_, err := file.Write([]byte{0})
				return errors.Join(err, file.Sync())
			})
		}
		return err
	})
	return group.Wait()
}
