// Command peers measures one joined feed on proofjoin and on existing Go stores, with the same data
// and requests, in alternating runs of one process. It prints a Markdown table.
//
// With -load and -apply, it measures likes on stores that exceed their memory, with one process for each run.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"runtime/pprof"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/replica/config"
)

const (
	timedRunCount    = 3
	unverifiedSystem = "pebble"
)

var loaders = map[string]func(*dataset) ([]variant, error){
	"proofjoin":              loadProofjoin(nil),
	"proofjoin-peer-indexes": loadProofjoin(keepPeerIndexes),
	unverifiedSystem:         loadPeer(pebbleConfig{}),
	"iavl":                   loadPeer(iavlConfig{}),
	"iavl-compressed":        loadPeer(iavlConfig{compress: true}),
	"iavl-compressed-saved":  loadPeer(iavlConfig{compress: true, saveVersions: true}),
	"geth-prove":             loadPeer(gethConfig{bitsPerNibble: 4}),
	"geth-witness":           loadPeer(gethConfig{bitsPerNibble: 4, witness: true}),
	"geth-witness-radix4":    loadPeer(gethConfig{bitsPerNibble: 2, witness: true}),
	"geth-witness-radix2":    loadPeer(gethConfig{bitsPerNibble: 1, witness: true}),
}

// row is a variant with its measurements, one for each timed run.
type row struct {
	variant
	system                                    string
	check                                     checkResult
	proveMicros, verifyMicros, likesPerSecond []float64
	increments                                map[uint64]uint64
}

func main() {
	systems := flag.String("systems", "proofjoin,proofjoin-peer-indexes,pebble,iavl-compressed,geth-witness",
		fmt.Sprintf("comma-separated systems to measure, from %v, or on disk from %v", slices.Sorted(maps.Keys(loaders)), slices.Sorted(maps.Keys(diskSystems))))
	scale := flag.Float64("scale", 1, "dataset size; 1 is 150,000 users, 2,000,000 posts and 3,000,000 likes")
	feedCount := flag.Int("feeds", 1000, "feeds per timed run")
	blockCount := flag.Int("blocks", 20, "blocks of 5,000 likes per timed run; with -load, blocks of 2,000 likes per run, half of them as a warm-up")
	profilePath := flag.String("cpuprofile", "", "file for a CPU profile of the measurements")
	loadDirectory := flag.String("load", "", "new directory in which to store the dataset for each system, for -apply")
	memory := config.ByteSize(1280 << 20)
	flag.Var(&memory, "memory", "with -load, the memory of each system")
	applyDirectory := flag.String("apply", "", "directory of -load in which to apply the likes of one run to one system")
	runIndex := flag.Int("run", 0, fmt.Sprintf("with -apply, the number of earlier runs of the system, below %d", maxDiskRunCount))
	flag.Parse()
	if *scale < 0.05 || *feedCount < 1 || *blockCount < 1 {
		log.Fatalf("-scale is %g (minimum 0.05), -feeds is %d (minimum 1), -blocks is %d (minimum 1)", *scale, *feedCount, *blockCount)
	}
	var err error
	switch names := strings.Split(*systems, ","); {
	case *loadDirectory != "":
		err = loadDiskSystems(*loadDirectory, names, generateDataset(*scale), int64(memory), *blockCount)
	case *applyDirectory != "":
		err = runProfiled(*profilePath, func() error { return measureDiskRun(*applyDirectory, *systems, *runIndex) })
	default:
		err = measureInMemory(names, generateDataset(*scale), *feedCount, *blockCount, *profilePath)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func measureInMemory(systems []string, data *dataset, feedCount, blockCount int, profilePath string) error {
	rows, err := loadRows(systems, data)
	if err != nil {
		return err
	}
	if err := runProfiled(profilePath, func() error { return measureRows(rows, data, feedCount, blockCount) }); err != nil {
		return err
	}
	printRows(rows)
	return nil
}

// runProfiled calls run, and writes its CPU profile to path unless that is empty.
func runProfiled(path string, run func() error) error {
	if path == "" {
		return run()
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	return run()
}

func loadRows(systems []string, data *dataset) ([]*row, error) {
	var group errgroup.Group
	rows := make([][]*row, len(systems))
	for index, system := range systems {
		if loaders[system] == nil {
			return nil, fmt.Errorf("-systems names %q, expected one of %v", system, slices.Sorted(maps.Keys(loaders)))
		}
		group.Go(func() error {
			variants, err := loaders[system](data)
			for _, v := range variants {
				rows[index] = append(rows[index], &row{variant: v, system: system, increments: map[uint64]uint64{}})
			}
			log.Printf("loaded %s", system)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(rows...), err
}

// measureRows measures writes last, because they change the state that the expected feeds describe.
func measureRows(rows []*row, data *dataset, feedCount, blockCount int) (err error) {
	requests := data.generateRequests(feedCount)
	for _, r := range rows {
		if r.check, err = checkFeeds(r.reader, data, requests); err != nil {
			return fmt.Errorf("%s, %s: %w", r.system, r.name, err)
		}
		if r.check.wrongAnswerCount > 0 && r.system != unverifiedSystem {
			return fmt.Errorf("%s, %s: accepted %d wrong answers", r.system, r.name, r.check.wrongAnswerCount)
		}
	}
	for run := range timedRunCount {
		log.Printf("read run %d of %d", run+1, timedRunCount)
		for _, r := range rows {
			prove, verify, err := measureReads(r.reader, requests)
			if err != nil {
				return err
			}
			r.proveMicros, r.verifyMicros = append(r.proveMicros, 1e6*prove.Seconds()), append(r.verifyMicros, 1e6*verify.Seconds())
		}
	}
	for run := range 1 + timedRunCount {
		log.Printf("write run %d of %d, where 0 is a warm-up", run, timedRunCount)
		for _, r := range rows {
			if r.writer == nil {
				continue
			}
			rate, err := measureLikes(r.writer, data, blockCount, r.increments)
			if err != nil {
				return fmt.Errorf("%s, %s: %w", r.system, r.name, err)
			}
			if run > 0 {
				r.likesPerSecond = append(r.likesPerSecond, rate)
			}
		}
	}
	return nil
}

func printRows(rows []*row) {
	formatRuns := func(runs []float64) string {
		if len(runs) == 0 {
			return ""
		}
		return fmt.Sprintf("%.0f (%.0f-%.0f)", getPercentile(runs, 50), slices.Min(runs), slices.Max(runs))
	}
	fmt.Println("| System | Variant | Proof bytes | p99 | Response bytes | Prove µs | Verify µs | Likes/s |\n|---|---|--:|--:|--:|--:|--:|--:|")
	for _, r := range rows {
		fmt.Printf("| %s | %s | %d | %d | %d | %s | %s | %s |\n", r.system, r.name, getPercentile(r.check.proofSizes, 50), getPercentile(r.check.proofSizes, 99),
			getPercentile(r.check.responseSizes, 50), formatRuns(r.proveMicros), formatRuns(r.verifyMicros), formatRuns(r.likesPerSecond))
	}
}
