package tamper

import (
	"bytes"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// ChangeUpstream returns the honest answer to a request for a page of the change stream.
type ChangeUpstream = func(api.ChangesRequest) (api.ProofResponse, error)

// ChangeAttack returns the answer that a proxy gives to such a request.
type ChangeAttack func(request api.ChangesRequest, upstream ChangeUpstream) (api.ProofResponse, error)

// ListChangeAttacks returns the lies about the change stream by name. A client must refuse each of them for
// a page that has a put with its document, if the request is for the changes after a height.
func ListChangeAttacks() map[string]ChangeAttack {
	return map[string]ChangeAttack{
		"first leaf replaced by its hash": editChanges(func(leaves []*Node, _ *Node) { leaves[0].PruneLeaf(trie.Plain) }),
		"last leaf replaced by its hash":  editChanges(func(leaves []*Node, _ *Node) { leaves[len(leaves)-1].PruneLeaf(trie.Plain) }),
		"status replaced by its hash":     editChanges(func(_ []*Node, status *Node) { status.PruneLeaf(trie.Plain) }),
		"withheld records": editChanges(func(leaves []*Node, _ *Node) {
			hash := trie.HashPart(leaves[0].Parts[1].Data)
			leaves[0].Parts[1] = Part{Data: hash[:], IsWithheld: true}
		}),
		"changed kind": editChanges(func(leaves []*Node, _ *Node) {
			records := &leaves[0].Parts[1]
			records.Data = bytes.Clone(records.Data)
			records.Data[0] ^= byte(changes.Put ^ changes.Delete)
		}),
		"false pruning": editChanges(func(_ []*Node, status *Node) {
			status.Parts[0].Data = changes.Status{Start: changes.AfterHeight(1 << 50)}.NewValue().GetPart(0).Data
		}),
		"page of a later position": func(request api.ChangesRequest, upstream ChangeUpstream) (api.ProofResponse, error) {
			request.After = changes.AfterHeight(1 << 50)
			return upstream(request)
		},
		"page without documents": func(request api.ChangesRequest, upstream ChangeUpstream) (api.ProofResponse, error) {
			request.OmitsDocuments = true
			return upstream(request)
		},
	}
}

// editChanges returns the attack that applies edit to the leaves of each honest page that has some.
func editChanges(edit func(leaves []*Node, status *Node)) ChangeAttack {
	return func(request api.ChangesRequest, upstream ChangeUpstream) (api.ProofResponse, error) {
		response, err := upstream(request)
		if err != nil {
			return response, err
		}
		proof, err := DecodeProof(response.Proof)
		if err != nil {
			return response, err
		}
		for _, tree := range proof.Trees {
			terminals := tree.Root.ListTerminals()
			leaves := slices.DeleteFunc(slices.Clone(terminals), func(node *Node) bool {
				return node.Type == trie.PrunedNode || !changes.NewRange(request.After).Contains(node.Key)
			})
			if tree.Name == changes.Tree && len(leaves) > 0 {
				edit(leaves, terminals[len(terminals)-1])
			}
		}
		response.Proof = proof.Encode()
		return response, nil
	}
}
