//go:build faultinjection

package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/state"
)

const faultsPollInterval = 20 * time.Millisecond

// faultInjector makes the replica misbehave as its faults.json says.
type faultInjector struct {
	path   string
	faults atomic.Pointer[config.Faults]
}

func newFaultInjector(directory string) *faultInjector {
	injector := &faultInjector{path: filepath.Join(directory, config.FaultsFileName)}
	injector.load()
	return injector
}

// load treats a missing or malformed file as one without faults.
func (f *faultInjector) load() {
	faults := &config.Faults{}
	if content, err := os.ReadFile(f.path); err != nil || json.Unmarshal(content, faults) != nil {
		faults = &config.Faults{}
	}
	f.faults.Store(faults)
}

func (f *faultInjector) run(ctx context.Context) {
	for sleep(ctx, faultsPollInterval) {
		f.load()
	}
}

func (f *faultInjector) readClock() time.Time {
	return time.Now().Round(0).Add(f.faults.Load().ClockOffset)
}

func (f *faultInjector) delayBlock(ctx context.Context, timestamp int64) {
	if delay := f.faults.Load().ExecutionDelay; delay > 0 {
		sleep(ctx, time.Until(time.UnixMicro(timestamp).Add(delay)))
	}
}

// delayTransition ends early if TransitionDelay is lowered meanwhile.
func (f *faultInjector) delayTransition(ctx context.Context) {
	for start := time.Now(); time.Since(start) < f.faults.Load().TransitionDelay; {
		if !sleep(ctx, faultsPollInterval) {
			return
		}
	}
}

func (f *faultInjector) delayCheckpoint(ctx context.Context) {
	sleep(ctx, f.faults.Load().CheckpointDelay)
}

func (f *faultInjector) delayExecution(ctx context.Context, block *state.Block) {
	faults := f.faults.Load()
	cost := time.Duration(len(block.Writes)) * faults.WriteCost
	if block.JobAllowance > 0 {
		cost += faults.StepCost
	}
	if cost > 0 {
		sleep(ctx, cost)
	}
}

func (f *faultInjector) alterBlock(block *state.Block) {
	block.Writes = append(block.Writes, f.faults.Load().ExtraWrites...)
	block.Rules = state.RulesVersion(f.faults.Load().RulesVersion)
}

func (f *faultInjector) alterTimestamp(timestamp, minTimestamp int64) int64 {
	clock := f.faults.Load().FalseBlockTime
	if clock == nil {
		return timestamp
	}
	elapsed := time.UnixMicro(timestamp).Sub(clock.Start)
	falseTimestamp := clock.Start.Add(clock.Offset + time.Duration(clock.Rate*float64(elapsed))).UnixMicro()
	fmt.Fprintf(os.Stderr, config.FalseTimestampFormat, max(falseTimestamp, minTimestamp), timestamp)
	return falseTimestamp
}

// wrapSend applies ClaimsCommit. It also cuts each block that goes to a deceived peer down to its command
// header: the version, the kind and the timestamp.
func (f *faultInjector) wrapSend(send func(...relay.Message)) func(...relay.Message) {
	const blockPrefix, commandHeaderBytes = "\x01\x01", 10
	return func(messages ...relay.Message) {
		for index, message := range messages {
			if f.faults.Load().ClaimsCommit {
				messages[index] = consensus.ClaimCommit(message)
			}
			if !slices.Contains(f.faults.Load().DeceivedPeers, message.To) {
				continue
			}
			messages[index].Bodies = slices.Clone(message.Bodies)
			for position, body := range message.Bodies {
				if len(body) > commandHeaderBytes && string(body[:len(blockPrefix)]) == blockPrefix {
					messages[index].Bodies[position] = body[:commandHeaderBytes]
				}
			}
		}
		send(messages...)
	}
}
