package trust

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// Branch is a certificate with the headers before it. A header holds the hash of the previous one, so the signers
// of the certificate have vouched for all of them, and a branch makes certificates at distant heights comparable.
type Branch struct {
	tip *certificate.Certificate
	// ancestors starts at the height below tip, and descends without a gap. Each has the hash that its successor names.
	ancestors []certificate.Header
}

// NewBranch returns the branch of tip without ancestors. It checks no signature.
func NewBranch(tip *certificate.Certificate) *Branch { return &Branch{tip: tip} }

// GetLowest returns the last ancestor, or else the header of the certificate.
func (b *Branch) GetLowest() *certificate.Header {
	if len(b.ancestors) == 0 {
		return &b.tip.Header
	}
	return &b.ancestors[len(b.ancestors)-1]
}

// HasParent reports whether header is the one that precedes the lowest header.
func (b *Branch) HasParent(header *certificate.Header) bool {
	lowest := b.GetLowest()
	return header.Height+1 == lowest.Height && header.Hash() == lowest.PreviousHash
}

// AddAncestors extends the branch downwards. After an error it keeps the valid prefix.
func (b *Branch) AddAncestors(headers ...certificate.Header) error {
	for _, header := range headers {
		if !b.HasParent(&header) {
			return fmt.Errorf("a header of height %d is not the one that the header at height %d follows", header.Height, b.GetLowest().Height)
		}
		b.ancestors = append(b.ancestors, header)
	}
	return nil
}

// ExplainConflict says why no history has both the branch and lower, or returns "" if one can. It also returns ""
// if lower is above the lowest header.
func (b *Branch) ExplainConflict(lower *certificate.Header) string {
	if lower.Height > b.GetLowest().Height {
		return ""
	}
	return explainConflict(lower, b.GetLowest())
}
