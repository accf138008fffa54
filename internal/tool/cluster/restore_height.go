package cluster

import (
	"cmp"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// chooseRestoreHeight returns requested, or the Unix time in milliseconds if that is 0. It refuses a height that
// the cluster may have signed, and one in the future, which would stop later restores until that time.
// previous is the height of the last restore, or 0.
func chooseRestoreHeight(requested, previous uint64, backup certificate.Header, now time.Time) (uint64, error) {
	nowHeight := uint64(now.UnixMilli())
	height, maxHeight := cmp.Or(requested, nowHeight), uint64(now.Add(consensus.ClockTolerance).UnixMilli())
	usedHeight := max(backup.Height, uint64(backup.Time().UnixMilli()))
	if previous > 0 {
		// A leader proposes at most one block for each tick.
		usedHeight = max(usedHeight, previous+(nowHeight-min(previous, nowHeight))/uint64(consensus.TickInterval.Milliseconds()))
	}
	switch {
	case usedHeight > maxHeight && height > usedHeight:
		return height, nil // The clock gives no usable height, so only the operator can know one.
	case usedHeight > maxHeight:
		return 0, fmt.Errorf("the height to resume at is %d, but the backup or the last restore has reached %d, which is in the future as a Unix time in milliseconds; "+
			"correct this machine's clock, or if it is right, pass a --height above every height that the cluster has signed", height, usedHeight)
	case height > maxHeight:
		return 0, fmt.Errorf("the height to resume at is %d, expected at most the Unix time in milliseconds, %d; pass the height that the first host's restore printed", height, nowHeight)
	case height <= usedHeight:
		return 0, fmt.Errorf("the height to resume at is %d, which the cluster may have signed already: the backup is from %s, and restore_height in %s is %d; "+
			"restore the first host without --height, and every other host with the height that it prints", height, backup.Time().UTC().Format(time.RFC3339), membership.RosterFileName, previous)
	}
	return height, nil
}
