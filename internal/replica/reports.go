package replica

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// A message of relay.ChannelReports goes to the sender's parent in the leader's tree. It has the leader's index as a
// uvarint, and the flow.Histogram of the sender's subtree.

// exchangeReports passes this voter's report and those of its subtree toward the leader, until ctx ends.
// Every voter paces by what it has, so that a new leader starts with its own report.
func (r *Replica) exchangeReports(ctx context.Context) {
	for interval := flow.GetReportInterval(0); sleep(ctx, interval); {
		node := r.node.Load()
		if node == nil {
			continue
		}
		status, now := node.GetStatus(), time.Now()
		interval = flow.GetReportInterval(status.BlockInterval)
		histogram := r.reports.Sum(now, status.Leader, interval)
		if p := r.pipeline.Load(); p != nil && status.Voter {
			histogram[p.getReport(now)]++
		}
		pace := histogram.GetPace(r.signers.Load().Quorum())
		r.flowWindow.SetPace(pace, status.BlockInterval)
		if status.HasLeader && !r.isLeader(status) && len(histogram) > 0 {
			r.sendReports(status, histogram)
		}
	}
}

func (r *Replica) sendReports(status consensus.Status, histogram flow.Histogram) {
	payload := histogram.Append(binary.AppendUvarint(nil, uint64(status.Leader)))
	r.network.Send(relay.Message{To: r.network.FindNextHop(status.Leader), Channel: relay.ChannelReports, Payload: payload})
}

// receiveReports handles relay.ChannelReports. One sender counts for less than half of the voters, so it cannot decide the quorum's cost.
func (r *Replica) receiveReports(message relay.Message) {
	if message.IsFromNonVoter {
		return
	}
	reader := codec.NewReader(message.Payload)
	leader := uint32(reader.ReadCount("leader", relay.MaxPeerID))
	histogram := flow.ReadHistogram(&reader, max((r.signers.Load().Len()-1)/2, 1))
	if err := reader.Finish(); err != nil {
		r.logger.Warn("ignored a malformed report of execution times", "peer", message.From, "error", err)
		return
	}
	r.reports.Add(time.Now(), message.From, leader, histogram)
}

func (p *pipeline) getReport(now time.Time) flow.Report {
	var executedTimestamp int64
	if latest := p.latest.Load(); latest != nil {
		executedTimestamp = latest.Header.Timestamp
	}
	lag := time.Duration(p.replica.quorumTimestamp.Load()-executedTimestamp) * time.Microsecond
	return p.timer.GetReport(now, lag)
}
