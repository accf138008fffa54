package trust

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// minRestoreHeight is below every height at which a restore resumes, because that is a Unix time in milliseconds.
const minRestoreHeight = 1_000_000_000_000

// ErrConflict is matched by every *ConflictError.
var ErrConflict = errors.New("conflicting certificates")

// ConflictError is the evidence that the voters of one epoch have certified two histories. Checking it takes only
// their public keys; see "Conflicts" in docs/spec/certificate.md.
type ConflictError struct {
	// Certificates holds both certificates in hexadecimal. The height of the first is at most that of the second.
	Certificates [2]string `json:"certificates"`
	// Reason says why no single history has both headers.
	Reason string `json:"reason"`
}

// Error implements error. It includes the certificates, so that a log keeps the evidence.
func (e *ConflictError) Error() string {
	return fmt.Sprintf("%v: %s; the certificates are %s %s", ErrConflict, e.Reason, e.Certificates[0], e.Certificates[1])
}

// Is matches ErrConflict.
func (e *ConflictError) Is(target error) bool { return target == ErrConflict }

// findConflict compares the headers of two certificates of one epoch, and returns nil if one history can have both.
// It checks no signature.
func findConflict(first, second *certificate.Certificate) *ConflictError {
	if first.Header.Height > second.Header.Height {
		first, second = second, first
	}
	reason := explainConflict(&first.Header, &second.Header)
	if reason == "" {
		return nil
	}
	return &ConflictError{
		Certificates: [2]string{EncodeCertificate(first), EncodeCertificate(second)},
		Reason:       fmt.Sprintf("in epoch %d, %s", first.Header.Epoch, reason),
	}
}

// explainConflict returns "" if one history can have both headers. The height of lower is at most that of higher.
func explainConflict(lower, higher *certificate.Header) string {
	switch {
	case differAtOneHeight(lower, higher):
		return fmt.Sprintf("height %d has two headers", lower.Height)
	case breaksHashChain(lower, higher):
		return fmt.Sprintf("height %d follows another header than that of height %d", higher.Height, lower.Height)
	case reversesTime(lower, higher):
		return fmt.Sprintf("height %d has an earlier timestamp than height %d", higher.Height, lower.Height)
	}
	return ""
}

func differAtOneHeight(lower, higher *certificate.Header) bool {
	return higher.Height == lower.Height && *higher != *lower
}

// breaksHashChain exempts the first block after a restore, which names no previous header.
func breaksHashChain(lower, higher *certificate.Header) bool {
	return higher.Height == lower.Height+1 && higher.PreviousHash != certificate.Hash{} && higher.PreviousHash != lower.Hash()
}

// reversesTime exempts the heights of a restored cluster: a restore discards the blocks that a wrong clock has dated ahead.
func reversesTime(lower, higher *certificate.Header) bool {
	return higher.Timestamp < lower.Timestamp && higher.Height < minRestoreHeight
}

// EncodeCertificate returns the hexadecimal form that evidence and saved sessions have.
func EncodeCertificate(source *certificate.Certificate) string {
	return hex.EncodeToString(source.Append(nil))
}

// DecodeCertificate is the inverse of EncodeCertificate. It checks no signature.
func DecodeCertificate(text string) (*certificate.Certificate, error) {
	return decodeHex(text, certificate.Decode)
}

func decodeHex[T any](text string, decode func([]byte) (T, error)) (decoded T, err error) {
	data, err := hex.DecodeString(text)
	if err != nil {
		return decoded, fmt.Errorf("%w: %w", certificate.ErrInvalid, err)
	}
	return decode(data)
}
