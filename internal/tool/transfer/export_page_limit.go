package transfer

import (
	"math"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/query"
)

// targetPageDuration is below half of the default timeout, after which a hedge downloads the page again.
const targetPageDuration = 4 * time.Second

// chooseNextPageLimit scales the limit of a page toward targetPageBytes and targetPageDuration, and at most doubles it.
func chooseNextPageLimit(limit, responseBytes int, duration time.Duration) int {
	limitByTime := math.Ceil(float64(limit) * min(targetPageDuration.Seconds()/duration.Seconds(), 2))
	return max(min(limit*targetPageBytes/responseBytes, int(limitByTime), query.MaxLimit), 1)
}
