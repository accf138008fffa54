package simulation

import (
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
)

// unitCost is the calibration of work.Units. Execution takes no simulated time, so the voters always report it.
const unitCost flow.Cost = 1000

// pacer implements consensus.Pacer with the window and the nonce pause of a replica.
type pacer struct {
	window             flow.Window
	noncePause         flow.NoncePause
	certifiedTimestamp int64
	getTime            func() time.Time
	payload            []byte
	isLeader           bool
}

// getAllowance counts a payload as writes of the social workload.
func getAllowance(payload []byte) work.Units {
	const writeBytes, writeAllowance = 256, 100
	return work.Units((len(payload) + writeBytes - 1) / writeBytes * writeAllowance)
}

// wrapBuildPayload omits the whole payload in a nonce pause, because each payload has a nonce.
func (p *pacer) wrapBuildPayload(build func(int) []byte) func(int) []byte {
	return func(targetBytes int) []byte {
		if p.payload = nil; p.noncePause.MayProposeNonces(p.getTime(), p.certifiedTimestamp) {
			p.payload = build(targetBytes)
		}
		return p.payload
	}
}

func (p *pacer) addCertificate(timestamp int64) {
	p.certifiedTimestamp = timestamp
	p.window.AddCertificate(p.getTime(), timestamp)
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
	if p.payload == nil {
		p.noncePause.Restart(p.getTime())
	}
	p.window.AddProposal(p.getTime(), timestamp, getAllowance(p.payload), false)
}
