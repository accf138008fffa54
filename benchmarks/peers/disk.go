package main

import (
	"encoding/gob"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// likesPerDiskBlock is a tenth of a second of 20,000 writes/s.
	likesPerDiskBlock = 2000
	// maxDiskRunCount is the number of runs for which loadDiskSystems generates likes.
	maxDiskRunCount = 6
)

// diskSystem is a store that keeps the dataset in a directory, and part of it in memoryBytes.
type diskSystem interface {
	loadDataset(directory string, data *dataset, memoryBytes int64) error
	// openWriter continues after blockCount blocks.
	openWriter(directory string, memoryBytes int64, blockCount int) (diskWriter, error)
}

// diskWriter is a likeWriter whose PrepareBlock may run beside the application of earlier blocks.
type diskWriter interface {
	likeWriter
	// Close makes all blocks durable.
	Close() error
}

var diskSystems = map[string]diskSystem{
	"proofjoin":              proofjoinDiskSystem{},
	"proofjoin-peer-indexes": proofjoinDiskSystem{editSchema: keepPeerIndexes},
	"geth-pathdb":            pathSystem{},
}

// diskRun is the input of one run. It is stored, because a measured process has no memory for the dataset.
type diskRun struct {
	UserIDs []uint32
	PostIDs []uint64
	// ExpectedCounts has the like count, after the run, of each post in the first and the last block.
	ExpectedCounts map[uint64]uint64
	MemoryBytes    int64
}

func getRunPath(directory string, runIndex int) string {
	return filepath.Join(directory, fmt.Sprintf("run-%d.gob", runIndex))
}

func findDiskSystem(name string) (diskSystem, error) {
	if diskSystems[name] == nil {
		return nil, fmt.Errorf("-systems names %q, expected one of %v", name, slices.Sorted(maps.Keys(diskSystems)))
	}
	return diskSystems[name], nil
}

// loadDiskSystems writes data to a subdirectory for each system, and the input of each run, which has blockCount blocks.
func loadDiskSystems(directory string, names []string, data *dataset, memoryBytes int64, blockCount int) error {
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	var group errgroup.Group
	for _, name := range names {
		group.Go(func() error {
			system, err := findDiskSystem(name)
			if err != nil {
				return err
			}
			defer log.Printf("loaded %s", name)
			return system.loadDataset(filepath.Join(directory, name), data, memoryBytes)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for runIndex := range maxDiskRunCount {
		run := diskRun{ExpectedCounts: map[uint64]uint64{}, MemoryBytes: memoryBytes}
		for _, newLike := range data.generateLikes(blockCount * likesPerDiskBlock) {
			run.UserIDs, run.PostIDs = append(run.UserIDs, newLike.userID), append(run.PostIDs, newLike.postID)
			data.likeCounts[newLike.postID]++
		}
		for _, postID := range slices.Concat(run.PostIDs[:likesPerDiskBlock], run.PostIDs[len(run.PostIDs)-likesPerDiskBlock:]) {
			run.ExpectedCounts[postID] = data.likeCounts[postID]
		}
		file, err := os.Create(getRunPath(directory, runIndex))
		if err != nil {
			return err
		}
		if err := errors.Join(gob.NewEncoder(file).Encode(run), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// usageSample has the counters of this process at one time.
type usageSample struct {
	time time.Time
	syscall.Rusage
}

func sampleUsage() (sample usageSample) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &sample.Rusage) // It fails only for invalid arguments.
	sample.time = time.Now()
	return sample
}

// measureDiskRun applies the blocks of a run, checks the like counts, and prints a table row for the second half of the blocks.
// The system must have applied all earlier runs.
func measureDiskRun(directory, name string, runIndex int) (err error) {
	system, err := findDiskSystem(name)
	if err != nil {
		return err
	}
	file, err := os.Open(getRunPath(directory, runIndex))
	if err != nil {
		return err
	}
	var run diskRun
	if err := errors.Join(gob.NewDecoder(file).Decode(&run), file.Close()); err != nil {
		return err
	}
	blockCount := len(run.PostIDs) / likesPerDiskBlock
	writer, err := system.openWriter(filepath.Join(directory, name), run.MemoryBytes, runIndex*blockCount)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()

	var start usageSample
	apply := func() error { return nil }
	for blockIndex := range blockCount + 1 {
		var group errgroup.Group
		group.Go(apply)
		if blockIndex < blockCount {
			apply, err = writer.PrepareBlock(run.getBlock(blockIndex))
		}
		if err := errors.Join(err, group.Wait()); err != nil {
			return err
		}
		if blockIndex == blockCount/2 {
			start = sampleUsage()
		}
	}
	end := sampleUsage()
	for postID, expected := range run.ExpectedCounts {
		if actual, err := writer.GetLikeCount(postID); err != nil {
			return err
		} else if actual != expected {
			return fmt.Errorf("like count of post %d is %d, expected %d; -run must count from 0 for each system", postID, actual, expected)
		}
	}
	const kilobytesPerSector = 0.512
	likeCount := float64((blockCount - blockCount/2) * likesPerDiskBlock)
	cpuTime := time.Duration(end.Utime.Nano() + end.Stime.Nano() - start.Utime.Nano() - start.Stime.Nano())
	fmt.Printf("| %s | %.0f likes/s | %.0f CPU µs a like | %.1f KB read a like | %.1f KB written a like | %d MiB resident at most |\n",
		name, likeCount/end.time.Sub(start.time).Seconds(), float64(cpuTime.Microseconds())/likeCount,
		float64(end.Inblock-start.Inblock)*kilobytesPerSector/likeCount, float64(end.Oublock-start.Oublock)*kilobytesPerSector/likeCount, end.Maxrss>>10)
	return nil
}

func (r *diskRun) getBlock(blockIndex int) []like {
	likes := make([]like, likesPerDiskBlock)
	for index := range likes {
		likes[index] = like{r.UserIDs[blockIndex*likesPerDiskBlock+index], r.PostIDs[blockIndex*likesPerDiskBlock+index]}
	}
	return likes
}
