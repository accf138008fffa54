package statesync

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

// initialSource has no certified root.
type initialSource struct{ fixedSource }

func (initialSource) GetCertifiedHeight() (uint64, error) {
	return 0, errors.New("no root is certified")
}

func TestFetchAcceptsOnlyTheInitialStateOfItsRoster(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 4)
	honest, other := newSource(t, voters, 0, "right"), newSource(t, voters, 0, "wrong")
	position := honest.Metadata.Position
	roster := &membership.Roster{GenesisDigest: checkpoint.HashInitialState(position, honest.View.Root())}
	for name, test := range map[string]struct {
		offered Checkpoint
		roster  *membership.Roster
		isValid bool
	}{
		"the initial state":   {Checkpoint{honest.View, &checkpoint.Metadata{Position: position}}, roster, true},
		"another state":       {Checkpoint{other.View, &checkpoint.Metadata{Position: position}}, roster, false},
		"another header hash": {Checkpoint{honest.View, &checkpoint.Metadata{Position: position, HeaderHash: certificate.Hash{1}}}, roster, false},
		"no digest":           {Checkpoint{honest.View, &checkpoint.Metadata{Position: position}}, &membership.Roster{}, false},
		"after a restore":     {Checkpoint{honest.View, &checkpoint.Metadata{Position: position}}, &membership.Roster{GenesisDigest: roster.GenesisDigest, RestoreHeight: 1}, false},
	} {
		fetcher := &Fetcher{
			Genesis: newGenesis(t, voters), Roster: test.roster, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int, int) {},
			Call: func(_ context.Context, _ uint32, request []byte) ([]byte, error) {
				return serveFrom(initialSource{fixedSource{test.offered}})(request)
			},
		}
		if _, err := fetcher.Fetch(t.Context(), t.TempDir(), []uint32{0, 1, 2}); (err == nil) != test.isValid {
			t.Errorf("%s: Fetch returned %v", name, err)
		}
	}
}
