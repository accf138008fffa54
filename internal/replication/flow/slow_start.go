package flow

import (
	"math"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

const (
	// minSlowStartLimit is the limit of an idle cluster for each minBlockInterval of its block interval: about 100 small writes.
	minSlowStartLimit = 16_000
	minBlockInterval  = 100 * time.Millisecond
	// A limit that is in use doubles in each doublingTime of waiting for certificates. Every limit halves in each halvingTime.
	doublingTime = 70 * time.Millisecond
	halvingTime  = time.Second
)

// slowStart limits the uncertified work to about twice what the load has recently needed, as TCP's slow start does.
//
// Reports show a slower quorum only after it has taken its blocks. So a backlog must not fill the whole window while certificates
// return quickly, which gains no throughput. The limit grows with time and not with certified work, so quick certificates
// work off a backlog in small blocks, and slow ones open the window within a round trip or two.
//
// The zero value is that of an idle cluster.
type slowStart struct {
	// limit has decayed until updateTime.
	limit      float64
	updateTime time.Time
}

func (s *slowStart) getLimit(now time.Time, blockInterval time.Duration) work.Units {
	minLimit := minSlowStartLimit * max(float64(blockInterval)/float64(minBlockInterval), 1)
	return work.Units(max(s.limit/getGrowthFactor(now.Sub(s.updateTime), halvingTime), minLimit))
}

// addCertificate receives the latency of the oldest block that a certificate covers, and the work that was uncertified until then.
func (s *slowStart) addCertificate(now time.Time, blockInterval, latency time.Duration, uncertifiedWork work.Units) {
	limit := s.getLimit(now, blockInterval)
	if hasRoom := limit-uncertifiedWork >= limit/windowBlockCount; hasRoom {
		s.limit = float64(max(limit, 2*uncertifiedWork))
	} else {
		// Certificates that arrive together count as one round trip.
		s.limit = float64(limit) * getGrowthFactor(min(latency, now.Sub(s.updateTime), windowTime), doublingTime)
	}
	s.updateTime = now
}

// getGrowthFactor returns the growth in elapsed of a value that doubles in each period.
func getGrowthFactor(elapsed, period time.Duration) float64 {
	return math.Exp2(float64(max(elapsed, 0)) / float64(period))
}
