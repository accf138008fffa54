package replica

import (
	"errors"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/signedrequest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// AuthorizeOperator accepts only the replica's own peer key, which whoever can read its directory has. It needs no state.
func (r *Replica) AuthorizeOperator(signer signedrequest.Signer) error {
	if signer != (signedrequest.Signer{PublicKey: write.GetPublicKey(r.keys.Peer)}) {
		return errors.New("the request is not signed with this replica's key")
	}
	return nil
}

// AuthorizeAdmin accepts a signing key of an active admin, under the newest root. An error is an *api.Refusal, or a storage error.
func (r *Replica) AuthorizeAdmin(signer signedrequest.Signer) error {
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

func isAdminKey(account *write.Account, key write.PublicKey) bool {
	return !account.Suspended && slices.Contains(account.Roles, write.RoleAdmin) && slices.Contains(account.Keys, key)
}
