package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// startupReportInterval is how often RunUntilCanceled says which replica it waits for.
const startupReportInterval = 5 * time.Second

// RunUntilCanceled runs the replicas of a cluster directory until ctx ends. It
// prints the line "ready" to output once all serve, and everything else to progress. It does not
// restart a replica that exits, so that one can be stopped and run by hand. From then on it forwards signals
// to the replicas. An earlier one stays in the channel, because it could arrive before their handlers exist.
func RunUntilCanceled(ctx context.Context, directory string, signals <-chan os.Signal, output, progress io.Writer) error {
	local, err := findLocalMembers(directory)
	if err != nil {
		return err
	}
	local.reportAbsent(progress, "started")
	cluster := &Cluster{Directory: directory}
	for _, replicaDirectory := range slices.Concat(local.current, local.leaving) {
		cluster.Replicas = append(cluster.Replicas, NewProcess(replicaDirectory, StartOptions{}))
	}
	current := &Cluster{Directory: directory, Replicas: cluster.Replicas[:len(local.current)]}
	exits := make(chan *Process, len(cluster.Replicas))
	for _, process := range cluster.Replicas {
		if err := process.Start(); err != nil {
			return errors.Join(err, cluster.Stop())
		}
		fmt.Fprintf(progress, "started process %d, which logs to %s\n", process.PID(), filepath.Join(process.Directory, LogFileName))
		go func() {
			<-process.Exited()
			exits <- process
		}()
	}
	for {
		waitContext, cancel := context.WithTimeout(ctx, startupReportInterval)
		err = current.WaitUntilReady(waitContext)
		isTimeout := waitContext.Err() != nil
		cancel()
		if ctx.Err() != nil {
			return cluster.Stop()
		}
		if err == nil {
			break
		}
		if !isTimeout {
			return errors.Join(err, cluster.Stop())
		}
		fmt.Fprintln(progress, err)
	}
	fmt.Fprintln(output, "ready")
	for {
		select {
		case signal := <-signals:
			for _, process := range cluster.Replicas {
				process.sendSignal(signal)
			}
		case process := <-exits:
			fmt.Fprintf(progress, "the replica in %s has exited\n", process.Directory)
		case <-ctx.Done():
			return cluster.Stop()
		}
	}
}
