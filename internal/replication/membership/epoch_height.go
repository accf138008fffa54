package membership

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// GetLastEpochEndHeight returns the height at which the last epoch with a decodable certificate in r ended, or 0.
func (r *Roster) GetLastEpochEndHeight() uint64 {
	for _, encoded := range slices.Backward(r.EpochCertificates) {
		if last, err := certificate.Decode(encoded); err == nil {
			return last.Header.Height
		}
	}
	return 0
}
