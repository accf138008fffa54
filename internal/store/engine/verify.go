package engine

import (
	"context"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// VerifySegments returns ErrCorrupt if a record of a sealed segment, live or dead, has a wrong checksum.
func VerifySegments(ctx context.Context, segments *segment.Set) error {
	for _, info := range segments.ListSealed() {
		if err := segments.Scan(info.Number, func([]segment.Location, [][]byte) error { return ctx.Err() }); err != nil {
			return fmt.Errorf("verify segments: %w", err)
		}
	}
	return nil
}
