package cluster

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// Seed is a verified backup of one cluster, whose schema and documents can start another.
type Seed struct {
	// SchemaJSON is for InitOptions.SchemaJSON, and ListShards for InitOptions.Genesis.
	SchemaJSON []byte
	directory  *temporaryDirectory
	store      *store.Store
}

// OpenSeed verifies the backup file or the newest state of the archive at backupPath against the members.json at rosterPath, which is that of the
// backup's cluster. It unpacks it into a temporary directory, which Close removes.
func OpenSeed(ctx context.Context, backupPath, rosterPath string) (_ *Seed, err error) {
	roster, err := membership.LoadRoster(rosterPath)
	if err != nil {
		return nil, err
	}
	input, err := openRestoreInput(ctx, backupPath, archive.Target{}, roster, io.Discard)
	if err != nil {
		return nil, fmt.Errorf("verify %s against %s: %w", backupPath, rosterPath, err)
	}
	defer input.close()
	seed := &Seed{}
	if seed.directory, err = createTemporaryDirectory(os.TempDir()); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, seed.Close())
		}
	}()
	if _, err := input.importState(ctx, seed.directory.getPath(), input.header.Height+1); err != nil {
		return nil, fmt.Errorf("%s: %w", backupPath, err)
	}
	if seed.store, err = store.Open(seed.directory.getPath(), store.Options{}); err != nil {
		return nil, err
	}
	current, err := state.LoadCatalog(seed.store.Latest())
	if err != nil {
		return nil, err
	}
	if tasks := current.ListTasks(); len(tasks) > 0 {
		return nil, fmt.Errorf("%s was taken during a schema change, with the unfinished tasks %v; take another backup after it", backupPath, tasks)
	}
	seed.SchemaJSON = current.Declared.JSON
	return seed, nil
}

// ListShards returns every document of the backup but the account write.AdminAccount, which a new cluster
// has with its own key.
func (s *Seed) ListShards(dataSchema *schema.Schema, _ ed25519.PrivateKey) ([]bulkload.Shard, error) {
	view, err := s.store.OpenView()
	if err != nil {
		return nil, err
	}
	shards := bulkload.ListShards(dataSchema, view)
	accounts, adminKey := shards[dataSchema.Accounts.Number], write.AppendAccountKey(nil, write.AdminAccount)
	shards[dataSchema.Accounts.Number] = func(yield func(schema.Document, error) bool) {
		accounts(func(document schema.Document, err error) bool {
			return bytes.Equal(document.Key, adminKey) || yield(document, err)
		})
	}
	return shards, nil
}

// Close removes the unpacked backup.
func (s *Seed) Close() (err error) {
	if s.store != nil {
		err = s.store.Close()
	}
	return errors.Join(err, s.directory.remove())
}
