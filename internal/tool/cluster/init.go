package cluster

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// InitOptions describes a new cluster.
type InitOptions struct {
	// Directory must not exist or hold no file. It may hold directories, mount points and links to directories.
	Directory string
	// Replicas is the number of voters. NonVoting further replicas get the indexes after theirs.
	Replicas, NonVoting int
	// Quorum defaults to a majority, and is required for an odd number of voters above 1.
	Quorum int
	// Hosts are the names or IP addresses that the replicas are assigned to in turn. Without any,
	// all replicas listen on loopback.
	Hosts []string
	// BasePort is the first port on each host, of which each replica takes three. The default is
	// DefaultBasePort with Hosts, and a range of free ports without.
	BasePort int
	// Identities, unless empty, holds the public keys of each replica, whose secret keys were
	// generated on its own host.
	Identities []membership.Identity
	// Settings apply to every replica. With a TLS certificate, the endpoints use HTTPS.
	Settings config.Settings
	// SkipState leaves each replica without a state, for LoadState on its own host.
	SkipState bool
	// SchemaJSON defaults to the bundled social schema.
	SchemaJSON []byte
	// IsSchemaInUse means that SchemaJSON and Genesis are those of another cluster, which may predate the limits of a new schema or import.
	IsSchemaInUse bool
	// Genesis, unless nil, returns the initial documents. Init adds the admin's account before them.
	Genesis func(*schema.Schema, ed25519.PrivateKey) ([]bulkload.Shard, error)
	// LinkState hard-links the replicas' initial tables instead of copying them. It saves time and
	// disk in a benchmark, and is off by default because one damaged file then damages every replica.
	LinkState bool
	// Progress, unless nil, receives a progress bar, and Summary what the quorum tolerates.
	Progress, Summary io.Writer
}

// Init creates a cluster directory. After an error it leaves the directory as it was.
func Init(ctx context.Context, options InitOptions) (err error) {
	dataSchema, err := options.parseSchema()
	if err != nil {
		return err
	}
	if err := options.validate(); err != nil {
		return err
	}
	tree, err := createEmptyTree(options.Directory)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, tree.removeAdditions())
		}
	}()
	roster, err := createReplicaDirectories(options)
	if err != nil {
		return err
	}
	adminKey := manifest.GenerateKey(write.AdminAccount)
	if err := adminKey.Save(AdminKeyPath(options.Directory)); err != nil {
		return err
	}
	content := `no state; run "cluster load" for each replica`
	if !options.SkipState {
		directories := make([]string, len(roster.Genesis.Members))
		for index := range directories {
			directories[index] = ReplicaDirectory(options.Directory, index)
		}
		result, err := createGenesisState(ctx, directories, options, roster, dataSchema, adminKey)
		if err != nil {
			return err
		}
		content = english.Plural(int(result.DocumentCount), "document", "")
	}
	// The manifest comes last, so a directory that has one is complete.
	if err := saveManifest(options.Directory, roster); err != nil {
		return err
	}
	tolerance := certificate.ComputeTolerance(options.Replicas, options.Quorum)
	fmt.Fprintf(cmp.Or(options.Summary, io.Discard), `Created %s with %s, %s and %s.
A quorum is %s. The number of faulty voters that it tolerates:
  unavailable, with the cluster still certifying roots:   %d
  dishonest, with no invalid state certified:             %d
  dishonest, with no two states certified at one height:  %d
`, options.Directory, english.Plural(options.Replicas, "voter", ""), english.Plural(options.NonVoting, "non-voting replica", ""), content,
		english.Plural(options.Quorum, "voter", ""), tolerance.Unavailable, tolerance.Dishonest, tolerance.Equivocating)
	if roster.Genesis.HasSoleVoter() {
		fmt.Fprintln(cmp.Or(options.Summary, io.Discard), "A cluster of one voter cannot gain another. To grow it, move its data to a new cluster with `cluster init --backup`.")
	}
	return nil
}

// validate also sets the default quorum.
func (o *InitOptions) validate() (err error) {
	totalCount := o.Replicas + o.NonVoting
	switch {
	case o.Replicas < 1 || o.Replicas > certificate.MaxSigners:
		return fmt.Errorf("the number of replicas is %d, expected 1 to %d", o.Replicas, certificate.MaxSigners)
	case o.NonVoting < 0 || o.NonVoting > consensus.MaxReplicas-o.Replicas:
		return fmt.Errorf("the number of non-voting replicas is %d, expected 0 to %d", o.NonVoting, consensus.MaxReplicas-o.Replicas)
	case len(o.Hosts) > totalCount:
		return fmt.Errorf("%d hosts are given for %d replicas", len(o.Hosts), totalCount)
	case len(o.Identities) != 0 && len(o.Identities) != totalCount:
		return fmt.Errorf("%d identities are given for %d replicas", len(o.Identities), totalCount)
	}
	if o.Quorum == 0 {
		if o.Quorum, err = certificate.DefaultQuorum(o.Replicas); err != nil {
			return err
		}
	}
	return errors.Join(certificate.CheckQuorum(o.Replicas, o.Quorum), o.Settings.Validate())
}

// createReplicaDirectories writes each replica's keys, replica.json and members.json.
func createReplicaDirectories(options InitOptions) (*membership.Roster, error) {
	placements, err := placeReplicas(options.Replicas+options.NonVoting, options.Hosts, options.BasePort)
	if err != nil {
		return nil, err
	}
	members, peers := make([]membership.Member, len(placements)), make([]string, len(placements))
	for index, placement := range placements {
		members[index] = placement.newMember(uint32(index), options.Settings)
		if index < options.Replicas {
			members[index].Role = membership.Voter
		}
		peers[index] = members[index].PeerAddress
	}
	err = runForEach(len(members), func(index int) (err error) {
		directory := ReplicaDirectory(options.Directory, index)
		if len(options.Identities) > 0 {
			members[index].Identity, err = options.Identities[index], os.MkdirAll(directory, 0o755)
		} else {
			members[index].Identity, err = membership.CreateKeys(directory)
		}
		if err != nil {
			return err
		}
		replicaConfig := placements[index].newConfig(uint32(index), options.Settings)
		replicaConfig.Peers = peers
		return replicaConfig.Save(directory)
	})
	if err != nil {
		return nil, err
	}
	roster := &membership.Roster{Genesis: membership.Configuration{Quorum: options.Quorum, Members: members}}
	_, _ = rand.Read(roster.ClusterID[:]) // It never returns an error.
	first := ReplicaDirectory(options.Directory, 0)
	if err := roster.Save(first); err != nil {
		return nil, err
	}
	// A replica replaces the file and never writes into it, so links are safe.
	return roster, runForEach(len(members)-1, func(index int) error {
		directory := ReplicaDirectory(options.Directory, index+1)
		err := os.Link(filepath.Join(first, membership.RosterFileName), filepath.Join(directory, membership.RosterFileName))
		if errors.Is(err, syscall.EXDEV) {
			return roster.Save(directory)
		}
		return errors.Join(err, checkpoint.SyncDirectory(directory))
	})
}

func saveManifest(directory string, roster *membership.Roster) error {
	chain, err := checkpoint.NewChain(roster)
	if err != nil {
		return err
	}
	return manifest.New(roster.ClusterID, chain.GetSigners(), listEndpoints(roster.Genesis)).Save(ManifestPath(directory))
}

// runForEach calls function for each index below count, in parallel.
func runForEach(count int, function func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(max(runtime.GOMAXPROCS(0), 8))
	for index := range count {
		group.Go(func() error { return function(index) })
	}
	return group.Wait()
}
