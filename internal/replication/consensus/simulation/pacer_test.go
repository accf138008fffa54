package simulation

import (
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
)

// Execution takes no simulated time, but each payload counts as 50 ms of it, as in a cluster at half its capacity.
const (
	unitCost         flow.Cost  = 1000
	payloadAllowance work.Units = 50_000
)

// pacer implements consensus.Pacer with the window of a replica.
type pacer struct {
	window   flow.Window
	getTime  func() time.Time
	payload  []byte
	isLeader bool
}

func getAllowance(payload []byte) work.Units {
	return payloadAllowance * work.Units(min(len(payload), 1))
}

func (p *pacer) wrapBuildPayload(build func(int) []byte) func(int) []byte {
	return func(targetBytes int) []byte {
		p.payload = build(targetBytes)
		return p.payload
	}
}

func (p *pacer) setStatus(isLeader bool, blockInterval time.Duration) {
	if p.isLeader && !isLeader {
		p.window.EndTerm()
	}
	p.isLeader = isLeader
	p.window.SetPace(flow.Pace{QuorumCost: unitCost}, blockInterval)
}

func (p *pacer) HasRoom() bool { return p.window.GetBlockLimit(p.getTime()) > 0 }

func (p *pacer) GetCertificateWait() time.Duration { return p.window.GetCertificateWait(p.getTime()) }

func (p *pacer) HasBacklog() bool { return false }

func (p *pacer) AddProposal(timestamp int64) {
	p.window.AddProposal(p.getTime(), timestamp, getAllowance(p.payload), false)
}
