package injector

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
)

// replacement is the replacement of the voter at one endpoint by a new member.
type replacement struct {
	*round
	// replica is the index of the endpoint.
	replica        int
	removed, added *cluster.Process
	// member is the added one.
	member membership.Member
	// isPromoted means that the added member has become a voter in a change of its own.
	isPromoted bool
	// isSingleChange selects `member replace` instead of `member promote` and `member remove`.
	isSingleChange bool
}

// replaceVoter returns the injectFunc that adds a non-voter, and calls change to make it a voter and to
// remove the round's first replica. The new voter then takes over that replica's endpoint.
func replaceVoter(isSingleChange bool, change func(*replacement) error) injectFunc {
	return func(r *round) (func() error, error) {
		v := &replacement{round: r, replica: r.order[0], removed: r.cluster.Replicas[r.order[0]], isSingleChange: isSingleChange}
		r.duration, r.fault.Detail = 0, fmt.Sprintf("leader %d, replaced %d", r.leader, v.replica)
		err := v.addMember()
		if err == nil {
			err = change(v)
		}
		if err == nil {
			err = v.waitForSurvivors()
		}
		if err == nil {
			return v.moveEndpoint, nil
		}
		if v.added != nil {
			v.added.Kill()
		}
		return nil, err
	}
}

func (v *replacement) newAdmin(ctx context.Context) (*cluster.Admin, error) {
	return cluster.NewRemote(v.manifest, nil).NewAdmin(ctx, v.adminKey)
}

func (v *replacement) addMember() error {
	admin, err := v.newAdmin(v.ctx)
	if err != nil {
		return err
	}
	directory := cluster.ReplicaDirectory(v.cluster.Directory, len(admin.Current.Members))
	if v.member, err = admin.AddMember(v.ctx, cluster.AddOptions{Directory: directory, Settings: v.Settings}); err != nil {
		return err
	}
	v.addDetail("added member %d", v.member.Index)
	v.added = cluster.NewProcess(directory, v.Start)
	if err := errors.Join(v.connectMember(v.added, v.replica), v.added.Start()); err != nil {
		return err
	}
	return waitUntil(v.ctx, func() error {
		status, err := fetchProcessStatus(v.ctx, v.added)
		if err == nil && (status.State != api.Serving || status.Role != "non-voter") {
			err = fmt.Errorf("the new member is not a serving non-voter: %+v", status)
		}
		return err
	})
}

// listSurvivors returns the processes that are voters after the replacement, the added one last.
func (v *replacement) listSurvivors() []*cluster.Process {
	var survivors []*cluster.Process
	for _, replica := range v.order[1:] {
		survivors = append(survivors, v.cluster.Replicas[replica])
	}
	return append(survivors, v.added)
}

// listVoters returns the voters before the next change.
func (v *replacement) listVoters() []*cluster.Process {
	if v.isPromoted {
		return append(v.listSurvivors(), v.removed)
	}
	return v.cluster.Replicas
}

func (v *replacement) waitForSurvivors() error {
	_, err := v.waitUntilServing(v.ctx, v.listSurvivors(), v.ReplicaCount)
	return err
}

// computeQuorum returns the smallest quorum of voterCount voters of which any two share two voters.
func computeQuorum(voterCount int) int { return min(voterCount, (voterCount+3)/2) }

// requestPromotion does what `member promote` does, unless the roster has the change already.
func (v *replacement) requestPromotion(ctx context.Context) error {
	admin, err := v.newAdmin(ctx)
	if err == nil && admin.Current.Members[v.member.Index].Role != membership.Voter {
		_, err = admin.SetRole(ctx, v.member.Index, membership.Voter, computeQuorum(len(admin.Current.ListIndexes(membership.Voter))+1), false)
	}
	return err
}

// requestRemoval does what `member replace` or `member remove` does, unless the roster has the change already.
func (v *replacement) requestRemoval(ctx context.Context) error {
	index := v.memberIndexes[v.replica]
	admin, err := v.newAdmin(ctx)
	if err != nil || admin.Current.Members[index].Role == membership.Removed {
		return err
	}
	if v.isSingleChange {
		return admin.ReplaceVoter(ctx, index, v.member.Index, false)
	}
	_, err = admin.SetRole(ctx, index, membership.Removed, computeQuorum(len(admin.Current.ListIndexes(membership.Voter))-1), false)
	return err
}

// promote returns once the survivors are in the epoch of the promotion. A single change has none.
func (v *replacement) promote() error {
	if v.isSingleChange {
		return nil
	}
	if err := waitUntil(v.ctx, func() error { return v.requestPromotion(v.ctx) }); err != nil {
		return fmt.Errorf("promote member %d: %w", v.member.Index, err)
	}
	v.isPromoted = true
	_, err := v.waitUntilServing(v.ctx, v.listSurvivors(), v.ReplicaCount+1)
	return err
}

// remove repeats requestRemoval until it succeeds, as an operator would.
func (v *replacement) remove() error {
	if err := waitUntil(v.ctx, func() error { return v.requestRemoval(v.ctx) }); err != nil {
		return fmt.Errorf("remove member %d: %w", v.memberIndexes[v.replica], err)
	}
	return nil
}

// moveEndpoint restarts the new voter on the client address of the removed one, because clients learn no new endpoint.
func (v *replacement) moveEndpoint() error {
	v.removed.Kill()
	v.checkLog(v.replica, true)
	v.cluster.Replicas[v.replica], v.memberIndexes[v.replica], v.checkedLogBytes[v.replica] = v.added, v.member.Index, 0
	endpoint := v.manifest.Endpoints[v.replica]
	err := errors.Join(v.added.Stop(), editConfig(v.added.Directory, func(edited *config.Replica) { edited.ClientListen = strings.TrimPrefix(endpoint, "http://") }))
	return errors.Join(err, v.added.Start(), v.forwardEndpoint(v.member.Endpoint, endpoint))
}

// forwardEndpoint keeps a member reachable for the admin's commands at from, the endpoint that the roster lists.
func (b *testbed) forwardEndpoint(from, to string) error {
	proxy, err := tamper.NewProxy(to)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", strings.TrimPrefix(from, "http://"))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: proxy, ReadHeaderTimeout: statusTimeout}
	b.forwarders = append(b.forwarders, server)
	go func() { _ = server.Serve(listener) }() // It returns when the testbed closes.
	return nil
}

// countReplacements returns an upper bound of the members that the run adds.
func (o *Options) countReplacements() int {
	kinds := slices.DeleteFunc(slices.Clone(o.Kinds), func(kind string) bool { return !strings.Contains(kind, membershipPrefix) })
	return len(kinds) * (o.FaultCount/len(o.Kinds) + 1)
}

func editConfig(directory string, edit func(*config.Replica)) error {
	edited, err := config.Load(directory)
	if err != nil {
		return err
	}
	edit(edited)
	return edited.Save(directory)
}

func killProcesses(processes []*cluster.Process) { (&cluster.Cluster{Replicas: processes}).Kill() }

func startProcesses(processes []*cluster.Process) (err error) {
	for _, process := range processes {
		err = errors.Join(err, process.Start())
	}
	return err
}
