package replica

import (
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/state"
)

func TestBlockSizeFollowsTheWorkOfTheExecutedWrites(t *testing.T) {
	const maxBytes = 8 << 20
	var sizer blockSizer
	writes := slices.Repeat([][]byte{make([]byte, 1<<20)}, 4)
	for _, test := range []struct {
		name     string
		effects  state.Effects
		expected int
	}{
		{"no work yet", state.Effects{}, maxBytes},
		{"twice the target", state.Effects{WorkBytes: 2 * targetBlockWorkBytes}, 2 << 20},
		{"half is deferred", state.Effects{WorkBytes: 2 * targetBlockWorkBytes, Deferred: writes[2:]}, 1 << 20},
		{"no work again", state.Effects{}, 1 << 20},
		{"very expensive", state.Effects{WorkBytes: 100 * targetBlockWorkBytes}, minBlockBytes},
		{"cheap", state.Effects{WorkBytes: 1}, maxBytes},
	} {
		if sizer.addBlock(writes, &test.effects); sizer.limitBlockBytes(maxBytes) != test.expected {
			t.Errorf("%s: the limit is %d bytes, expected %d", test.name, sizer.limitBlockBytes(maxBytes), test.expected)
		}
	}
}
