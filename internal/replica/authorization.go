package replica

import (
	"errors"
	"net/url"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/signedrequest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// AuthorizeOperator accepts only the replica's own peer key, which whoever can read its directory has. It needs no state.
func (r *Replica) AuthorizeOperator(signer signedrequest.Signer) error {
	if signer.Account != "" || signer.PublicKey != write.GetPublicKey(r.keys.Peer) {
		return errors.New("the request is not signed with this replica's key")
	}
	return nil
}

// AuthorizeAdmin accepts a signing key of an active admin, under the newest root. An error is an *api.Refusal, or a storage error.
func (r *Replica) AuthorizeAdmin(signer signedrequest.Signer) error {
	members, _ := r.GetRoster().ListMembers() // The roster has been validated.
	if isEndpointOfAnotherMember(signer.Audience, members, r.config.Index) {
		return api.Refusef(api.BadRequest, "the request was signed for %q, which is the endpoint of another replica", signer.Audience)
	}
	root := r.GetNewestRoot()
	if root == nil {
		return r.refuseAsUnavailable()
	}
	key := write.AppendAccountKey(nil, signer.Account)
	value, isFound, err := root.Snapshot.CopyValue(schema.AccountsName, key)
	if err != nil {
		return err
	}
	if isFound {
		if account, err := write.DecodeAccount(root.Schema, key, value.GetPart(0).Data); err == nil && isAdminKey(account, signer.PublicKey) {
			return nil
		}
	}
	return api.Refusef(api.BadRequest, "account %q is not an active admin with the key %s", signer.Account, signer.PublicKey)
}

// isEndpointOfAnotherMember reports whether a credential for audience was meant for another replica than ownIndex. Any name
// that is no member's may be this replica's or its load balancer's, and so may a removed member's.
func isEndpointOfAnotherMember(audience string, members []membership.Member, ownIndex uint32) bool {
	isOfAnother := false
	for _, member := range members {
		endpoint, err := url.Parse(member.Endpoint)
		if err != nil || endpoint.Host != audience || member.Role == membership.Removed {
			continue
		}
		if member.Index == ownIndex {
			return false
		}
		isOfAnother = true
	}
	return isOfAnother
}

func isAdminKey(account *write.Account, key write.PublicKey) bool {
	return !account.Suspended && slices.Contains(account.Roles, write.RoleAdmin) && slices.Contains(account.Keys, key)
}
