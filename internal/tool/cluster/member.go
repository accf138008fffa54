package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

const (
	// changeTimeout limits the wait until a recorded change takes effect.
	changeTimeout      = 30 * time.Second
	changePollInterval = 100 * time.Millisecond
	// maxRosterSourceCount is the number of endpoints whose rosters are compared.
	maxRosterSourceCount = 16
)

// errLeavesSoleVoter asks for the confirmation of a removal that membership.Configuration.CheckKeepsSoleVoter makes irreversible.
var errLeavesSoleVoter = errors.New("the removal would leave one voter, and such a cluster can never gain another or replace it; " +
	"use `member replace`, or promote another replica first, or pass --quorum 1 to confirm")

// Admin changes the members of a running cluster, one change for each Admin.
type Admin struct {
	remote *Remote
	key    *proofjoin.Key
	roster *membership.Roster
	// Current is the configuration before the change.
	Current membership.Configuration
}

// NewAdmin reads the cluster's members from its replicas. key belongs to an account with the admin role.
func (r *Remote) NewAdmin(ctx context.Context, key *proofjoin.Key) (*Admin, error) {
	roster, err := r.fetchRoster(ctx, r.Manifest.Endpoints)
	if err != nil {
		return nil, err
	}
	current, err := roster.Genesis.Apply(roster.Changes)
	return &Admin{r, key, roster, current}, err
}

// fetchRoster returns the newest roster of some of endpoints. Nothing proves a roster, so all that
// answer must agree, also with the manifest; the state machine checks the resulting change in any case.
func (r *Remote) fetchRoster(ctx context.Context, endpoints []string) (*membership.Roster, error) {
	rosters := make([]*membership.Roster, min(len(endpoints), maxRosterSourceCount))
	sources := make([]string, len(rosters))
	fetchErr := runForEach(len(rosters), func(index int) error {
		roster := &membership.Roster{}
		sources[index] = endpoints[index*len(endpoints)/len(rosters)]
		err := fetchJSON(ctx, r.client, strings.TrimSuffix(sources[index], "/")+api.MembersPath, roster)
		if err == nil && roster.ClusterID == r.Manifest.ClusterID {
			rosters[index] = roster
		}
		return err
	})
	if rosters = r.selectServingRestore(ctx, sources, rosters); len(rosters) == 0 {
		return nil, errors.Join(fmt.Errorf("no replica of cluster %s answered", r.Manifest.ClusterID), fetchErr)
	}
	newest := slices.MaxFunc(rosters, func(a, b *membership.Roster) int { return cmp.Compare(len(a.Changes), len(b.Changes)) })
	for _, roster := range rosters {
		if !slices.Equal(roster.Genesis.Members, newest.Genesis.Members) || roster.Genesis.Quorum != newest.Genesis.Quorum || !haveSameRestore(roster, newest) ||
			!slices.EqualFunc(roster.Changes, newest.Changes[:len(roster.Changes)], membership.Change.IsEqual) {
			return nil, fmt.Errorf("the replicas disagree about the members; compare their %s", api.MembersPath)
		}
	}
	// A new replica takes the first voters in its roster on trust, and verifies all state by them.
	if trusted := r.Manifest; trusted.Epoch == 0 && (newest.Genesis.Quorum != trusted.Quorum || !slices.Equal(newest.Genesis.ListSigners(), trusted.Voters)) {
		return nil, fmt.Errorf("the first voters in %s differ from those of cluster.json", api.MembersPath)
	}
	_, err := newest.ListMembers()
	return newest, err
}

// selectServingRestore returns the rosters, which are those of sources, that are not nil. If they differ in their
// last restore, it returns only those of serving replicas, if any: a replica that has missed the restore or had
// another is outside the cluster, and must not prevent its own replacement.
func (r *Remote) selectServingRestore(ctx context.Context, sources []string, rosters []*membership.Roster) []*membership.Roster {
	answered := slices.DeleteFunc(slices.Clone(rosters), func(roster *membership.Roster) bool { return roster == nil })
	if !slices.ContainsFunc(answered, func(roster *membership.Roster) bool { return !haveSameRestore(roster, answered[0]) }) {
		return answered
	}
	var serving []*membership.Roster
	for index, entry := range r.fetchStatuses(ctx, sources) {
		if rosters[index] != nil && entry.isServing() {
			serving = append(serving, rosters[index])
		}
	}
	if len(serving) == 0 {
		return answered
	}
	return serving
}

func haveSameRestore(a, b *membership.Roster) bool {
	return a.RestoreHeight == b.RestoreHeight && slices.Equal(a.RestoreDigest, b.RestoreDigest)
}

func (e EndpointStatus) isServing() bool {
	return e.Status != nil && e.State == api.Serving && e.RootAgeSeconds < api.MaxReadyRootAge.Seconds()
}

// listChangedEndpoints returns the endpoints of added members that known lacks, and those that only
// removed members have.
func listChangedEndpoints(roster *membership.Roster, known []string) (added, removed []string) {
	members, _ := roster.ListMembers() // fetchRoster has validated the changes.
	var inUse []string
	for index, member := range members {
		if member.Role == membership.Removed {
			removed = append(removed, member.Endpoint)
			continue
		}
		inUse = append(inUse, member.Endpoint)
		if index >= len(roster.Genesis.Members) && !slices.Contains(known, member.Endpoint) {
			added = append(added, member.Endpoint)
		}
	}
	return added, slices.DeleteFunc(removed, func(endpoint string) bool { return slices.Contains(inUse, endpoint) })
}

// AddOptions describes a new replica.
type AddOptions struct {
	// Directory receives the replica's files. If it holds an identity.json, the replica has that
	// identity; otherwise keys are generated there.
	Directory string
	// Host and BasePort are as in InitOptions.
	Host     string
	BasePort int
	Settings config.Settings
}

// AddMember adds a non-voting replica and writes its directory. Once started, it copies the state.
func (a *Admin) AddMember(ctx context.Context, options AddOptions) (membership.Member, error) {
	if _, err := os.Stat(filepath.Join(options.Directory, config.FileName)); err == nil {
		return membership.Member{}, fmt.Errorf("%s already has a %s", options.Directory, config.FileName)
	}
	if _, err := findLocalMembers(options.Directory); err == nil {
		return membership.Member{}, fmt.Errorf("%s is a cluster's directory, expected one for the new replica, such as %s",
			options.Directory, ReplicaDirectory(options.Directory, len(a.Current.Members)))
	}
	placements, err := placeReplicas(1, strings.Fields(options.Host), options.BasePort)
	if err = errors.Join(err, options.Settings.Validate()); err != nil {
		return membership.Member{}, err
	}
	member := placements[0].newMember(uint32(len(a.Current.Members)), options.Settings)
	if member.Identity, err = membership.LoadIdentity(filepath.Join(options.Directory, membership.IdentityFileName)); errors.Is(err, fs.ErrNotExist) {
		member.Identity, err = membership.CreateKeys(options.Directory)
	}
	if err != nil {
		return membership.Member{}, err
	}
	// An earlier attempt may have recorded the change and failed afterwards.
	if index := slices.IndexFunc(a.Current.Members, func(m membership.Member) bool { return m.Identity == member.Identity && m.Role == membership.NonVoter }); index >= 0 {
		member = a.Current.Members[index]
		if placements[0], err = parsePlacement(member.PeerAddress); err != nil {
			return member, err
		}
	} else if err := a.applyChange(ctx, membership.Change{Member: member, Quorum: a.Current.Quorum}); err != nil {
		return member, err
	}
	if placements[0].isLoopback() {
		placements[0].colocatedCount = len(a.Current.Members) + 1
	}
	// replica.json comes last, because it marks the directory as complete.
	if err := a.roster.Save(options.Directory); err != nil {
		return member, err
	}
	return member, placements[0].newConfig(member.Index, options.Settings).Save(options.Directory)
}

// SetRole promotes or removes a member, and returns the new quorum. quorum may be 0 for certificate.DefaultQuorum.
// Unless isForced, it refuses a change after which fewer voters than a quorum are serving.
func (a *Admin) SetRole(ctx context.Context, index uint32, role membership.Role, quorum int, isForced bool) (int, error) {
	if err := a.checkIndex(index); err != nil {
		return 0, err
	}
	change := membership.Change{Member: a.Current.Members[index], Quorum: cmp.Or(quorum, a.Current.Quorum)}
	voterCount, err := len(a.Current.ListIndexes(membership.Voter)), error(nil)
	if quorum == 0 && change.Member.Role == membership.NonVoter && role == membership.Voter {
		change.Quorum, err = certificate.DefaultQuorum(voterCount + 1)
	} else if quorum == 0 && change.Member.Role == membership.Voter && role == membership.Removed {
		if voterCount == 2 {
			return 0, errLeavesSoleVoter
		}
		change.Quorum, err = certificate.DefaultQuorum(voterCount - 1)
	}
	if err != nil {
		return 0, fmt.Errorf("after the change, %w", err)
	}
	change.Member.Role = role
	return change.Quorum, a.checkAndApplyChange(ctx, change, isForced)
}

// ReplaceVoter promotes the non-voter at index and removes the voter at replacedIndex in one step, which
// keeps the number of voters and the quorum. isForced is as for SetRole.
func (a *Admin) ReplaceVoter(ctx context.Context, replacedIndex, index uint32, isForced bool) error {
	if err := a.checkIndex(max(index, replacedIndex)); err != nil {
		return err
	}
	change := membership.Change{Member: a.Current.Members[index], Quorum: a.Current.Quorum, Replaces: &replacedIndex}
	change.Member.Role = membership.Voter
	return a.checkAndApplyChange(ctx, change, isForced)
}

func (a *Admin) checkIndex(index uint32) error {
	if int(index) >= len(a.Current.Members) {
		return fmt.Errorf("replica %d does not exist; the indexes are 0 to %d", index, len(a.Current.Members)-1)
	}
	return nil
}

func (a *Admin) checkAndApplyChange(ctx context.Context, change membership.Change, isForced bool) error {
	next, err := a.roster.Genesis.Apply(append(slices.Clone(a.roster.Changes), change))
	if err != nil {
		return err
	}
	if err := a.Current.CheckKeepsSoleVoter(change); err != nil {
		return err
	}
	// A member may need a leader to join, and two voters elect none without it.
	joinsPairOfVoters := change.Member.Role == membership.Voter && len(next.ListIndexes(membership.Voter)) == 2
	if !isForced || joinsPairOfVoters {
		if err := a.checkServing(ctx, next, change.Member); err != nil {
			return err
		}
	}
	return a.applyChange(ctx, change)
}

func (a *Admin) checkServing(ctx context.Context, next membership.Configuration, changed membership.Member) error {
	var serving []uint32
	for _, entry := range a.remote.fetchStatuses(ctx, listEndpoints(next)) {
		if entry.isServing() {
			serving = append(serving, entry.Replica)
		}
	}
	if changed.Role == membership.Voter && !slices.Contains(serving, changed.Index) {
		return fmt.Errorf("replica %d is not serving at %s; start it and wait until it has caught up", changed.Index, changed.Endpoint)
	}
	voters := slices.DeleteFunc(next.ListIndexes(membership.Voter), func(index uint32) bool { return !slices.Contains(serving, index) })
	if len(voters) < next.Quorum {
		return fmt.Errorf("the change would stop the cluster: its quorum is %d, but only the voters %v are serving", next.Quorum, voters)
	}
	return nil
}

func listEndpoints(configuration membership.Configuration) []string {
	var endpoints []string
	for _, member := range configuration.Members {
		if member.Role != membership.Removed {
			endpoints = append(endpoints, member.Endpoint)
		}
	}
	return endpoints
}

// applyChange records change in the replicated state, and waits until it has taken effect.
func (a *Admin) applyChange(ctx context.Context, change membership.Change) error {
	if err := cmp.Or(checkDocumentSize(a.roster.Changes, change), checkChainSize(*a.roster, change)); err != nil {
		return err
	}
	request, err := membership.EncodeChanges([]membership.Change{change})
	if err != nil {
		return err
	}
	// The change's quorum and its checks hold only for the members that this command has read.
	operation := write.Operation{Kind: write.SetMembership, Body: request, Condition: write.Condition{Kind: write.IfAbsent}}
	if len(a.roster.Changes) > 0 {
		stored, err := membership.EncodeChanges(a.roster.Changes)
		if err != nil {
			return err
		}
		operation.Condition = write.NewBodyCondition(stored)
		// A replica that restarts refuses the removed voters of all changes but the last.
		if !a.waitForChanges(ctx) {
			return errors.Join(errors.New("no new root shows that the previous change has taken effect, so this command changed nothing; see `proofjoin status`"), ctx.Err())
		}
	}
	client, err := proofjoin.NewClient(a.remote.Manifest.Marshal(), proofjoin.Options{TLSConfig: a.remote.tlsConfig})
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = client.NewSession().Write(ctx, a.key, proofjoin.NewEncodedOperation(operation))
	if rejected, isRejected := errors.AsType[*proofjoin.RejectedError](err); isRejected && rejected.Reason == write.ConditionFailed.String() {
		return fmt.Errorf("the members have changed since this command read them, so it changed nothing; run it again: %w", err)
	}
	if err != nil {
		return fmt.Errorf("record the change: %w", err)
	}
	a.roster.Changes = append(a.roster.Changes, change)
	if !a.waitForChanges(ctx) {
		return errors.Join(errors.New("the change is recorded, but has not taken effect yet; see `proofjoin status`"), ctx.Err())
	}
	return nil
}

// waitForChanges reports whether a block is certified, within changeTimeout, after the changes of a.roster and the end
// of any joint configuration. The signers of that block have stored both.
func (a *Admin) waitForChanges(ctx context.Context) bool {
	endpoints := append(listEndpoints(a.Current), a.remote.Manifest.Endpoints...)
	rand.Shuffle(len(endpoints), func(a, b int) { endpoints[a], endpoints[b] = endpoints[b], endpoints[a] })
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	changeHeight := uint64(math.MaxUint64) // The change has taken effect at or below this height.
	ticks, entries := time.Tick(changePollInterval), make(chan EndpointStatus)
	for requestCount := 0; ; {
		select {
		case <-ticks:
			// Requests overlap, so that a silent member delays no other.
			go func(index int) {
				select {
				case entries <- a.remote.fetchStatuses(ctx, endpoints[index:][:1])[0]:
				case <-ctx.Done():
				}
			}(requestCount % len(endpoints))
			requestCount++
		case entry := <-entries:
			if entry.Status != nil && entry.MembershipChanges >= uint64(len(a.roster.Changes)) && !entry.IsJoint {
				if entry.CertifiedHeight > changeHeight {
					return true
				}
				changeHeight = min(changeHeight, entry.CertifiedHeight)
			}
		case <-ctx.Done():
			return false
		}
	}
}
