package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
)

var phaseNames = [phaseCount]string{"Committed", "Executed", "Served"}

// rateRow is one measure of a replica, computed from the rates of its counters.
type rateRow struct {
	label   string
	compute func(rates map[string]float64) float64
}

func newRateRow(label, name string, factor float64) rateRow {
	return rateRow{label, func(rates map[string]float64) float64 { return rates[name] * factor }}
}

func newRatioRow(label, numerator, denominator string, factor float64) rateRow {
	return rateRow{label, func(rates map[string]float64) float64 { return rates[numerator] / rates[denominator] * factor }}
}

var rateRows = []rateRow{
	newRateRow("Feeds/s", "queries_served", 1),
	newRateRow("Writes executed/s", "writes_executed_total", 1),
	newRateRow("Cores: the replica", "process_cpu_seconds_total", 1),
	{"Cores: network and other processes", func(rates map[string]float64) float64 {
		return rates["cpu_busy_seconds"] - rates["process_cpu_seconds_total"]
	}},
	newRateRow("Cores: taken by the host", "cpu_stolen_seconds", 1),
	newRateRow("Cores: idle", "cpu_idle_seconds", 1),
	newRateRow("Signature stage busy, %", "block_verification_seconds", 100),
	{"Execution stage busy, %", func(rates map[string]float64) float64 {
		return (rates["block_execution_seconds"] - rates["block_commit_seconds"]) * 100
	}},
	newRateRow("Commit stage busy, %", "block_commit_seconds", 100),
	newRateRow("Checkpoint in progress, %", "checkpoint_seconds", 100),
	newRateRow("Disk busy, %", "disk_busy_seconds", 100),
	newRateRow("Disk reads/s", "disk_reads", 1),
	newRatioRow("Mean disk read, µs", "disk_read_seconds", "disk_reads", 1e6),
	newRatioRow("Disk reads a write", "disk_reads", "writes_executed_total", 1),
	newRateRow("Disk writes, MB/s", "disk_written_bytes", 1e-6),
	newRateRow("Sent to clients, MB/s", "response_bytes_total", 1e-6),
	newRateRow("Sent to peers, MB/s", "peer_sent_bytes_total", 1e-6),
}

// getPercentile returns the least of values that is at least as great as fraction of them. It sorts values.
func getPercentile(values []float64, fraction float64) float64 {
	slices.Sort(values)
	return values[max(int(math.Ceil(fraction*float64(len(values))))-1, 0)]
}

func printTables(output io.Writer, paths []string, window timeWindow) error {
	recordings := make([]*recording, len(paths))
	for index, path := range paths {
		var err error
		if recordings[index], err = readRecording(path); err != nil {
			return err
		}
	}
	delays := measureDelays(recordings, window)
	if len(delays) == 0 {
		return errors.New("no replica served a block that was proposed between -from and -to")
	}
	printPhases(output, delays)
	return printRates(output, recordings, delays, window)
}

// blockDelays has, for each phase and recording, the seconds from a block's proposal until that replica finished the phase.
// It is infinite if the recording ended first.
type blockDelays [phaseCount][]float64

func measureDelays(recordings []*recording, window timeWindow) []blockDelays {
	proposalTimes := map[uint64][]float64{}
	for _, replica := range recordings {
		for _, sample := range replica.Heights {
			if sample.ProposalTime > 0 && sample.ProposalTime >= window.start && sample.ProposalTime <= window.end {
				height := sample.Heights[servedPhase]
				proposalTimes[height] = append(proposalTimes[height], sample.ProposalTime)
			}
		}
	}
	var result []blockDelays
	for _, height := range slices.Sorted(maps.Keys(proposalTimes)) {
		proposalTime := getPercentile(proposalTimes[height], 0.5)
		var delays blockDelays
		for phase := range delays {
			for _, replica := range recordings {
				finishTime, isFinished := replica.findFinishTime(phase, height)
				if !isFinished {
					finishTime = math.Inf(1)
				}
				delays[phase] = append(delays[phase], finishTime-proposalTime)
			}
		}
		result = append(result, delays)
	}
	return result
}

func printPhases(output io.Writer, blocks []blockDelays) {
	fmt.Fprintf(output, "| Milliseconds from the proposal: median of %d blocks; slowest 1%% | Half of the replicas | 90%% | The last |\n|---|--:|--:|--:|\n", len(blocks))
	for phase, name := range phaseNames {
		fmt.Fprintf(output, "| %s |", name)
		for _, fraction := range []float64{0.5, 0.9, 1} {
			var values []float64
			for _, delays := range blocks {
				values = append(values, 1e3*getPercentile(slices.Clone(delays[phase]), fraction))
			}
			fmt.Fprintf(output, " %.0f; %.0f |", getPercentile(values, 0.5), getPercentile(values, 0.99))
		}
		fmt.Fprintln(output)
	}
}

// printRates orders the replicas by their median time to execute a block, and compares the first 90% with the rest.
func printRates(output io.Writer, recordings []*recording, blocks []blockDelays, window timeWindow) error {
	type replicaRates struct {
		index uint32
		delay float64
		rates map[string]float64
	}
	var replicas []replicaRates
	for index, replica := range recordings {
		rates, err := replica.getRates(window)
		if err != nil {
			return err
		}
		var delays []float64
		for _, block := range blocks {
			delays = append(delays, block[executedPhase][index])
		}
		replicas = append(replicas, replicaRates{replica.Replica, getPercentile(delays, 0.5), rates})
	}
	slices.SortFunc(replicas, func(a, b replicaRates) int { return cmp.Compare(a.delay, b.delay) })
	count := len(replicas)
	tailStart := min(count*9/10, count-1)
	groups := [][]replicaRates{replicas[:(count+1)/2], replicas[:max(tailStart, 1)], replicas[tailStart:], replicas[count-1:]}
	fmt.Fprintf(output, "\n| Mean over replicas | Fastest half | Fastest 90%% | Slowest 10%% | The last, replica %d |\n|---|--:|--:|--:|--:|\n", replicas[count-1].index)
	for _, row := range rateRows {
		fmt.Fprintf(output, "| %s |", row.label)
		for _, group := range groups {
			mean := 0.0
			for _, replica := range group {
				mean += row.compute(replica.rates) / float64(len(group))
			}
			format := " %.1f |"
			if mean >= 20 {
				format = " %.0f |"
			}
			fmt.Fprintf(output, format, mean)
		}
		fmt.Fprintln(output)
	}
	return nil
}
