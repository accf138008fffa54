package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sort"
)

// The phases of a block on a replica, in their order.
const (
	committedPhase = iota
	executedPhase
	servedPhase
	phaseCount
)

// recording is what one replica and its machine did. Both lists are in order of time, in Unix seconds of the leader's clock.
type recording struct {
	Replica  uint32
	Heights  []heightSample
	Counters []counterSample
}

// heightSample is a status whose heights differ from those of the one before it.
type heightSample struct {
	Time    float64
	Heights [phaseCount]uint64
	// ProposalTime is the timestamp of the served block, or 0 if the replica serves none.
	ProposalTime float64
}

// counterSample has the replica's metrics without their prefix, and the kernel's counters.
type counterSample struct {
	Time   float64
	Values map[string]float64
}

type timeWindow struct{ start, end float64 }

// findFinishTime returns when the replica first reported height in phase.
func (r *recording) findFinishTime(phase int, height uint64) (float64, bool) {
	index := sort.Search(len(r.Heights), func(index int) bool { return r.Heights[index].Heights[phase] >= height })
	if index == len(r.Heights) {
		return 0, false
	}
	return r.Heights[index].Time, true
}

// getRates returns the increase of each counter for each second of window.
func (r *recording) getRates(window timeWindow) (map[string]float64, error) {
	first := sort.Search(len(r.Counters), func(index int) bool { return r.Counters[index].Time >= window.start })
	last := sort.Search(len(r.Counters), func(index int) bool { return r.Counters[index].Time > window.end }) - 1
	if last <= first {
		return nil, fmt.Errorf("replica %d has fewer than two samples from %.0f to %.0f", r.Replica, window.start, window.end)
	}
	rates := map[string]float64{}
	for name, value := range r.Counters[last].Values {
		rates[name] = (value - r.Counters[first].Values[name]) / (r.Counters[last].Time - r.Counters[first].Time)
	}
	return rates, nil
}

func (r *recording) writeFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(writer).Encode(r), writer.Close(), file.Close())
}

func readRecording(path string) (*recording, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	result := &recording{}
	if err == nil {
		err = json.NewDecoder(reader).Decode(result)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return result, nil
}
