package tamper

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Upstream returns the honest answer to a request.
type Upstream = func(api.QueryRequest) (api.ProofResponse, error)

// Attack returns the answer that a proxy gives to a query.
type Attack func(request api.QueryRequest, upstream Upstream) (api.ProofResponse, error)

// EditProof returns the attack that applies edit to each honest proof.
func EditProof(edit func(*Proof)) Attack {
	return func(request api.QueryRequest, upstream Upstream) (api.ProofResponse, error) {
		request.Held = api.Fingerprints{} // A client accepts a whole proof in place of a delta.
		response, err := upstream(request)
		if err != nil {
			return response, err
		}
		proof, err := DecodeProof(response.Proof)
		if err != nil {
			return response, err
		}
		edit(proof)
		response.Proof = proof.Encode()
		return response, nil
	}
}

// FindRows returns the tree of collection in which the proof reveals the most documents, which is
// that of a page, and those leaves from the middle on, so that the first is not a mere neighbor.
func (p *Proof) FindRows(collection string) (page *Tree, rows []*Node) {
	for _, tree := range p.Trees {
		if name, _, _ := strings.Cut(tree.Name, "/"); name != collection {
			continue
		}
		leaves := slices.DeleteFunc(tree.Root.ListTerminals(), func(node *Node) bool {
			return len(node.Parts) == 0 || node.Parts[0].IsWithheld
		})
		if len(leaves) >= max(len(rows), 1) {
			page, rows = tree, leaves
		}
	}
	return page, slices.Concat(rows[len(rows)/2:], rows[:len(rows)/2])
}

// Omit hides one document of collection behind its true hash. The proof still has the signed root,
// so only the check for completeness can notice.
func Omit(collection string) Attack {
	return EditProof(func(proof *Proof) {
		if tree, rows := proof.FindRows(collection); len(rows) > 0 {
			rows[0].PruneLeaf(tree.Kind)
		}
	})
}

// Inject adds a copy of one document of collection under a neighboring key.
func Inject(collection string) Attack {
	return EditProof(func(proof *Proof) {
		_, rows := proof.FindRows(collection)
		// A key that ends with a string has a terminator of 8 bits. The bit before it gives a well-formed
		// key, unless the tree has that key already.
		for _, distanceFromEnd := range []int{9, 1} {
			for _, row := range rows {
				if bit := 8*len(row.Key) - distanceFromEnd; bit >= row.knownBits {
					row.addCopy(bit)
					return
				}
			}
		}
	})
}

// addCopy replaces the leaf n with the parent of n and of a copy whose key differs in bit.
func (n *Node) addCopy(bit int) {
	original, forged := *n, *n
	forged.Key = bytes.Clone(n.Key)
	forged.Key[bit/8] ^= 0x80 >> (bit % 8)
	*n = Node{Type: trie.InnerNode, Key: n.Key, Bit: bit, Left: &original, Right: &forged}
	if trie.GetBit(original.Key, bit) == 1 {
		n.Left, n.Right = &forged, &original
	}
}

// Swap exchanges the bodies of two documents of collection.
func Swap(collection string) Attack {
	return EditProof(func(proof *Proof) {
		_, rows := proof.FindRows(collection)
		for _, other := range rows {
			if !bytes.Equal(other.Parts[0].Data, rows[0].Parts[0].Data) {
				other.Parts[0], rows[0].Parts[0] = rows[0].Parts[0], other.Parts[0]
				return
			}
		}
	})
}

// maxReplayedCount bounds the memory of Replay.
const maxReplayedCount = 256

// Replay answers each query with the first honest answer that it got for it. A client accepts that
// until it is older than the freshness bound or below the session's height.
func Replay() Attack {
	var mutex sync.Mutex
	responses := map[string]api.ProofResponse{}
	return func(request api.QueryRequest, upstream Upstream) (api.ProofResponse, error) {
		// The answer then has its certificate, its schema and a whole proof, and suits any client.
		request.Root, request.SchemaHash, request.Held = api.RootSelector{}, trie.Hash{}, api.Fingerprints{}
		key := string(request.Append(nil))
		mutex.Lock()
		defer mutex.Unlock()
		if response, found := responses[key]; found {
			return response, nil
		}
		response, err := upstream(request)
		if err == nil && len(responses) < maxReplayedCount {
			responses[key] = response
		}
		return response, err
	}
}

// Rewind answers each query under the true root just below the request's minimum height, which the
// client's session has already passed. A request without a minimum gets an honest answer.
func Rewind() Attack {
	return func(request api.QueryRequest, upstream Upstream) (api.ProofResponse, error) {
		// A replica does not certify every height, so several may have to be tried.
		const maxDistance = 16
		for distance, root := uint64(1), request.Root; distance < min(root.MinHeight, maxDistance); distance++ {
			older := request
			older.Root = api.RootSelector{Height: root.MinHeight - distance}
			if response, err := upstream(older); err == nil {
				return response, nil
			}
		}
		return upstream(request)
	}
}

// HideChanges answers a request that names what its client holds with the newest certificate and the
// delta of the root at the request's known height, as if nothing had changed since. Any other request
// gets an honest answer.
func HideChanges() Attack {
	return func(request api.QueryRequest, upstream Upstream) (api.ProofResponse, error) {
		response, err := upstream(request)
		if err != nil || request.Held.IsEmpty() {
			return response, err
		}
		request.Root = api.RootSelector{Height: request.Root.KnownHeight}
		if earlier, err := upstream(request); err == nil {
			response.Proof = earlier.Proof
		}
		return response, nil
	}
}

// SwapHeldParts answers as if two of the long parts that the request names had each other's index, so
// that the client would show one document in place of another.
func SwapHeldParts() Attack {
	return func(request api.QueryRequest, upstream Upstream) (api.ProofResponse, error) {
		if parts := slices.Collect(slices.Chunk(request.Held.Parts, api.FingerprintBytes)); len(parts) >= 2 {
			middle := len(parts) / 2
			parts[middle-1], parts[middle] = parts[middle], parts[middle-1]
			request.Held.Parts = slices.Concat(parts...)
		}
		return upstream(request)
	}
}

// SwapHeldNodes is SwapHeldParts for subtrees. It reverses their order.
func SwapHeldNodes() Attack {
	return func(request api.QueryRequest, upstream Upstream) (api.ProofResponse, error) {
		nodes := slices.Collect(slices.Chunk(request.Held.Nodes, api.FingerprintBytes))
		slices.Reverse(nodes)
		request.Held.Nodes = slices.Concat(nodes...)
		return upstream(request)
	}
}
