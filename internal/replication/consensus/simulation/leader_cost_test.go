package simulation

import (
	"context"
	"fmt"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

// costMeter sums the CPU time of one simulated process. The simulation must be locked to its thread.
type costMeter struct {
	cpuTime time.Duration
	// certificateDelay sums the times from a proposal to its certificate.
	certificateDelay time.Duration
	certificateCount int
}

// startTimer also sets the profiler label role=leader until stop is called.
func (m *costMeter) startTimer() (stop func()) {
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("role", "leader")))
	start := readThreadTime()
	return func() {
		m.cpuTime += readThreadTime() - start
		pprof.SetGoroutineLabels(context.Background())
	}
}

func readThreadTime() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading); err != nil {
		panic(err)
	}
	return time.Duration(reading.Nano())
}

// sendWritesAndReports makes random followers forward writeRate writes of writeBytes each second, and each one report to its parent.
func (c *cluster) sendWritesAndReports(leader *machine, writeRate, writeBytes int) {
	var forwardWrite func()
	forwardWrite = func() {
		c.schedule(time.Second/time.Duration(writeRate), forwardWrite)
		if p := c.machines[c.random.IntN(len(c.machines))].process; p.machine != leader {
			write := fmt.Appendf(nil, "%*d", writeBytes, c.eventCount)
			p.handleInput(0, func() {
				p.send([]relay.Message{{To: leader.index, Channel: relay.ChannelWrites, Bulk: true, Payload: write}})
			})
		}
	}
	forwardWrite()
	interval := flow.GetReportInterval(leader.process.status.BlockInterval)
	for _, m := range c.machines[:c.voterCount] {
		if p := m.process; m != leader {
			p.schedule(c.drawDuration(0, interval), func() {
				p.repeat(interval, func() {
					parent := p.router.FindNextHop(p.getMonotonicTime(), leader.index)
					p.send([]relay.Message{{To: parent, Channel: relay.ChannelReports, Payload: make([]byte, 16)}})
				})
			})
		}
	}
}

// BenchmarkLeaderCost runs 5,000 writes/s for b.N simulated seconds. Its CPU time is that of Raft, the relay and the
// certifier, without pairings, execution, TLS and system calls.
func BenchmarkLeaderCost(b *testing.B) {
	const writeRate, writeBytes = 5000, 200
	for _, size := range [][2]int{{60, 0}, {250, 0}, {1000, 0}, {4, 996}} {
		b.Run(fmt.Sprintf("%d+%d", size[0], size[1]), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			c := newCluster(options{
				seed: *firstSeed, voterCount: size[0], nonVoterCount: size[1], latency: 2 * time.Millisecond, bandwidth: 100_000_000, keys: newKeyring(b, size[0]),
			})
			c.requireProgress(15 * time.Second)
			leader := c.findLeader()
			for _, m := range c.machines {
				m.diskLatency = c.drawDuration(time.Millisecond, 50*time.Millisecond)
			}
			// The blocks are a tenth of their real size, since every replica stores and hashes them in this process.
			c.payloadBytes = int(writeRate * writeBytes / 10 * leader.process.status.BlockInterval.Seconds())
			c.sendWritesAndReports(leader, writeRate, writeBytes/10)
			c.runFor(3 * time.Second)
			for _, m := range c.machines {
				m.packetCount, m.sentBytes, m.bodyBytes, m.receivedBulkCount = 0, 0, 0, 0
			}
			leader.meter = new(costMeter)
			start, height, payloadBytes := c.now, leader.process.certified.Height, c.history.payloadBytes
			for b.Loop() {
				c.runFor(time.Second)
			}
			if c.violation != nil || c.findLeader() != leader {
				b.Fatalf("violation is %v, expected none and no change of the leader", c.violation)
			}
			var packetCounts, bodyBytes []int
			for _, m := range c.machines {
				if m != leader {
					packetCounts, bodyBytes = append(packetCounts, m.packetCount), append(bodyBytes, m.bodyBytes)
				}
			}
			seconds, blockBytes := (c.now - start).Seconds(), float64(c.history.payloadBytes-payloadBytes)
			b.ReportMetric(float64(leader.process.certified.Height-height)/seconds, "blocks/s")
			b.ReportMetric(leader.meter.cpuTime.Seconds()*1000/seconds, "cpu-ms/s")
			b.ReportMetric(float64(leader.packetCount)/seconds, "packets/s")
			b.ReportMetric(float64(leader.receivedBulkCount)/seconds, "write-packets/s")
			b.ReportMetric(float64(leader.sentBytes-leader.bodyBytes)/seconds, "header-B/s")
			b.ReportMetric(float64(leader.bodyBytes)/blockBytes, "copies")
			b.ReportMetric(float64(slices.Max(packetCounts))/seconds, "relay-packets/s")
			b.ReportMetric(float64(slices.Max(bodyBytes))/blockBytes, "relay-copies")
			b.ReportMetric(leader.meter.certificateDelay.Seconds()*1000/float64(leader.meter.certificateCount), "certificate-ms")
		})
	}
}
