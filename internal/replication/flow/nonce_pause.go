package flow

import "time"

// maxNonceOnlyTime is the longest time without a certificate in which every block may have nonces.
const maxNonceOnlyTime = time.Second

// NoncePause makes the leader propose one block without nonces after maxNonceOnlyTime without a certificate. A voter whose clock is
// ahead signs no other. If the quorum needs that voter, clients that keep sending nonces would otherwise stop all certificates.
type NoncePause struct {
	// start is the time of the last new certificate or block without nonces. certifiedTimestamp is that of the last call.
	start              time.Time
	certifiedTimestamp int64
}

// Restart records the proposal of a block without nonces.
func (p *NoncePause) Restart(now time.Time) { p.start = now }

// MayProposeNonces reports whether the next block may have nonces. certifiedTimestamp is that of the newest certificate.
func (p *NoncePause) MayProposeNonces(now time.Time, certifiedTimestamp int64) bool {
	if certifiedTimestamp != p.certifiedTimestamp {
		p.certifiedTimestamp = certifiedTimestamp
		p.Restart(now)
	}
	return now.Sub(p.start) < maxNonceOnlyTime
}
