package injector

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The parts of an index entry of a post in the bundled schema. A lie that alters nothing fails the
// run, so these cannot go out of date unnoticed.
const (
	likeCountPart = 1 + iota
	moderationPart
	pinnedAuthorPart
	pinnedQuotePart
	pinnedQuoteLikeCountPart
)

// replayTime is how long an old response is replayed. It exceeds the default freshness bound.
const replayTime = proofjoin.DefaultMaxAge + time.Second

// busyLieTime exceeds the time for which a client remembers a busy endpoint, so that the lie meets both
// the declinable requests of the running clients and the others of their retries and of new clients.
const busyLieTime = 3 * time.Second

func getLies() map[string]injectFunc {
	lies := map[string]injectFunc{
		"lie-old-profile": tellLie(0, func(r *round) (lie, error) {
			return alterAnswers(editPart(pinnedAuthorPart, r.findInitialProfile)), nil
		}),
		"lie-old-root":              tellLie(replayTime, func(*round) (lie, error) { return alterAnswers(answerAtFirstHeight()), nil }),
		"lie-old-root-slow-clock":   giveOldRootToSlowClock,
		"lie-old-root-one-endpoint": giveOldRootAsOnlyEndpoint,
		"lie-too-few-signers":       tellLie(0, forgeAnswers(false)),
		"lie-false-signers":         tellLie(0, forgeAnswers(true)),
		"lie-receipt":               tellLie(0, forgeReceipts),
		"lie-refused-write":         tellLie(0, refuseSubmittedWrites(api.BadRequest)),
		"lie-busy-write":            tellLie(busyLieTime, refuseSubmittedWrites(api.Busy)),
		"lie-busy":                  tellLie(busyLieTime, refuseQueries(api.Busy)),
		"lie-overloaded":            tellLie(time.Second, refuseQueries(api.Overloaded)),
		"lie-bad-request":           tellLie(time.Second, refuseQueries(api.BadRequest)),
		"lie-replayed-write":        tellLie(time.Second, replayWrites),
		"lie-old-nonce":             tellLie(0, replayNonceResponse),
		"lie-unsigned-write":        proposeUnsignedWrite,
		"lie-two-blocks":            proposeTwoBlocks,
	}
	for name, attack := range map[string]tamper.Attack{
		"omit-row":          tamper.Omit("posts"),
		"inject-row":        tamper.Inject("posts"),
		"swap-rows":         tamper.Swap("posts"),
		"reorder-rows":      tamper.EditProof(reorderRows),
		"count":             editPart(likeCountPart, decrementCount),
		"hide-like":         tamper.Omit("likes"),
		"hide-moderation":   editPart(moderationPart, func([]byte) tamper.Part { return tamper.Part{} }),
		"old-pinned-count":  editPart(pinnedQuoteLikeCountPart, decrementCount),
		"absent-pin-target": editPart(pinnedQuotePart, func([]byte) tamper.Part { return tamper.Part{Data: []byte{0}} }),
		"withhold-pin":      editPart(pinnedAuthorPart, withholdPart),
		"change-copy":       tamper.EditProof(changeCopy),
		"omit-copy":         tamper.EditProof(omitCopy),
		"follow-up-keys":    proveOtherFollowUps,
		"other-viewer":      answerOtherRequest(changeViewer),
		"other-cursor":      answerOtherRequest(changeCursor),
	} {
		lies["lie-"+name] = tellLie(0, func(*round) (lie, error) { return alterAnswers(attack), nil })
	}
	for name, attack := range map[string]tamper.Attack{
		"hide-changes": tamper.HideChanges(), "swap-parts": tamper.SwapHeldParts(), "swap-nodes": tamper.SwapHeldNodes(),
	} {
		lies["lie-delta-"+name] = tellLie(time.Second, func(*round) (lie, error) { return alterDeltas(attack), nil })
	}
	return lies
}

// alterDeltas returns the lie that applies attack to each query that names what its client holds. A response counts
// as altered if it differs from the honest one under the same root.
func alterDeltas(attack tamper.Attack) lie {
	return lie{path: api.QueryPath, respond: func(body []byte, forward forwardFunc) ([]byte, error) {
		var request api.QueryRequest
		if err := request.Decode(body); err != nil || request.Held.IsEmpty() {
			return nil, err
		}
		upstream := func(forwarded api.QueryRequest) (api.ProofResponse, error) {
			return fetchProof(forward, api.QueryPath, forwarded.Append(nil))
		}
		altered, err := attack(request, upstream)
		if err != nil {
			return nil, err
		}
		if request.Root = (api.RootSelector{Height: request.Root.KnownHeight}); len(altered.Certificate) > 0 {
			decoded, err := certificate.Decode(altered.Certificate)
			if err != nil {
				return nil, err
			}
			request.Root.Height = decoded.Header.Height
		}
		if honest, err := upstream(request); err != nil || bytes.Equal(honest.Proof, altered.Proof) {
			return nil, err
		}
		return altered.Append(nil), nil
	}}
}

// giveOldRootToSlowClock starts clients by whose clocks a replayed root is new. Each also knows an honest replica.
func giveOldRootToSlowClock(r *round) (func() error, error) {
	const minRootAge, clientCount = 2500 * time.Millisecond, 8
	start := time.Now()
	heal, err := tellLie(minRootAge, func(*round) (lie, error) { return alterAnswers(answerAtFirstHeight()), nil })(r)
	for index := 0; index < clientCount && err == nil; index++ {
		err = r.traffic.ReadWithSlowClock(time.Since(start), r.order[0], r.order[1])
	}
	return heal, err
}

// giveOldRootAsOnlyEndpoint is giveOldRootToSlowClock for clients that know only the liar. It first passes
// their other requests on, and then refuses them.
func giveOldRootAsOnlyEndpoint(r *round) (func() error, error) {
	const minRootAge, clientCount = 2500 * time.Millisecond, 4
	start, told := time.Now(), alterAnswers(answerAtFirstHeight())
	heal, err := tellLie(minRootAge, func(*round) (lie, error) { return told, nil })(r)
	for _, told.withholdsTime = range []bool{false, true} {
		r.liars[r.order[0]].current.Store(new(told))
		var group errgroup.Group
		for range clientCount {
			group.Go(func() error { return r.traffic.ReadWithSlowClock(time.Since(start), r.order[0]) })
		}
		err = errors.Join(err, group.Wait())
	}
	return heal, err
}

// alterAnswers returns the lie that applies attack to each query whose answer it changes.
func alterAnswers(attack tamper.Attack) lie {
	return lie{path: api.QueryPath, respond: func(body []byte, forward forwardFunc) ([]byte, error) {
		var request api.QueryRequest
		if err := request.Decode(body); err != nil || len(request.Template) == 0 {
			return nil, err
		}
		// The attacks edit whole proofs, which a client accepts in place of a delta.
		request.Held = api.Fingerprints{}
		body = request.Append(nil)
		var honest api.ProofResponse
		altered, err := attack(request, func(forwarded api.QueryRequest) (response api.ProofResponse, err error) {
			encoded := forwarded.Append(nil)
			response, err = fetchProof(forward, api.QueryPath, encoded)
			if bytes.Equal(encoded, body) {
				honest = response
			}
			return response, err
		})
		if err != nil {
			return nil, err
		}
		if unedited, err := tamper.DecodeProof(honest.Proof); err == nil && (bytes.Equal(unedited.Encode(), altered.Proof) || bytes.Equal(honest.Proof, altered.Proof)) {
			return nil, nil
		}
		return altered.Append(nil), nil
	}}
}

func fetchProof(forward forwardFunc, path string, body []byte) (response api.ProofResponse, err error) {
	encoded, err := forward(path, body)
	if err == nil {
		err = response.Decode(encoded)
	}
	return response, err
}

// editPart replaces the part with this index in the first post of the page in which replace changes it.
func editPart(index int, replace func(data []byte) tamper.Part) tamper.Attack {
	return tamper.EditProof(func(proof *tamper.Proof) {
		_, rows := proof.FindRows("posts")
		for _, row := range rows {
			if index >= len(row.Parts) || len(row.Parts[index].Data) == 0 || row.Parts[index].IsWithheld {
				continue
			}
			if replacement := replace(row.Parts[index].Data); !bytes.Equal(replacement.Data, row.Parts[index].Data) {
				row.Parts[index] = replacement
				// Trailing empty parts are malformed, and would be rejected before any hash is compared.
				for len(row.Parts[len(row.Parts)-1].Data) == 0 {
					row.Parts = row.Parts[:len(row.Parts)-1]
				}
				return
			}
		}
	})
}

// findCopy returns a leaf of the profiles' frequent tree, or nil.
func findCopy(proof *tamper.Proof) *tamper.Node {
	if tree, rows := proof.FindRows("profiles"); len(rows) > 0 && tree.Name == "profiles/$frequent" {
		return rows[0]
	}
	return nil
}

func changeCopy(proof *tamper.Proof) {
	if leaf := findCopy(proof); leaf != nil {
		leaf.Parts[schema.BodyPart].Data = append(slices.Clip(leaf.Parts[schema.BodyPart].Data), '!')
	}
}

func omitCopy(proof *tamper.Proof) {
	if leaf := findCopy(proof); leaf != nil {
		leaf.PruneLeaf(trie.Plain)
	}
}

// decrementCount returns the count from before the last like.
func decrementCount(data []byte) tamper.Part {
	if count, _ := binary.Uvarint(data); count > 1 {
		return tamper.Part{Data: binary.AppendUvarint(nil, count-1)}
	}
	return tamper.Part{}
}

// withholdPart sends a long part's true hash in its place, which keeps the root.
func withholdPart(data []byte) tamper.Part {
	if len(data) <= trie.MaxInlinePartBytes {
		return tamper.Part{Data: data}
	}
	return tamper.Part{Data: trie.NewPart(data).Hash[:], IsWithheld: true}
}

// findInitialProfile returns the genesis version of the profile with this body.
func (r *round) findInitialProfile(body []byte) tamper.Part {
	// The body repeats its owner in the field "id", so any primary key will do.
	record, err := r.schema.Decode(schema.Document{Collection: "profiles", Key: []byte("u\x00"), Body: body})
	if err != nil {
		return tamper.Part{Data: body}
	}
	owner, _ := record.Fields["id"].(string)
	user, _ := r.Dataset.FindUser(owner)
	record.Fields["name"], record.Fields["bio"] = r.Dataset.Profile(user)
	initial, err := r.schema.Encode(record)
	if err != nil {
		return tamper.Part{Data: body}
	}
	return tamper.Part{Data: initial.Body}
}

// reorderRows exchanges the whole contents of two adjacent posts, so that each appears at the other's time.
func reorderRows(proof *tamper.Proof) {
	if _, rows := proof.FindRows("posts"); len(rows) > 2 {
		rows[0].Parts, rows[1].Parts = rows[1].Parts, rows[0].Parts
	}
}

// answerOtherRequest gives the honest proof of the request as change leaves it.
func answerOtherRequest(change func(*api.QueryRequest)) tamper.Attack {
	return func(request api.QueryRequest, upstream tamper.Upstream) (api.ProofResponse, error) {
		change(&request)
		return upstream(request)
	}
}

// changeViewer changes the last digit of the viewer's id, with which the arguments end.
func changeViewer(request *api.QueryRequest) {
	request.Arguments = bytes.Clone(request.Arguments)
	request.Arguments[len(request.Arguments)-1] ^= 1
}

// changeCursor asks for the first page instead of a later one, and for an old page instead of the first.
func changeCursor(request *api.QueryRequest) {
	if len(request.Cursor) > 0 {
		request.Cursor = nil
		return
	}
	request.Cursor = newOldCursor()
}

// proveOtherFollowUps joins the true page with the lookups of another page at the same height. The
// proof has the signed root.
func proveOtherFollowUps(request api.QueryRequest, upstream tamper.Upstream) (api.ProofResponse, error) {
	request.Root.KnownHeight = 0
	page, height, err := fetchWithHeight(request, upstream)
	if err != nil {
		return page, err
	}
	request.Root = api.RootSelector{Height: height}
	changeCursor(&request)
	other, err := upstream(request)
	if err != nil {
		return page, err
	}
	pageProof, err := tamper.DecodeProof(page.Proof)
	if err != nil {
		return page, err
	}
	otherProof, err := tamper.DecodeProof(other.Proof)
	if err != nil {
		return page, err
	}
	for _, tree := range pageProof.Trees {
		index := slices.IndexFunc(otherProof.Trees, func(other *tamper.Tree) bool { return other.Name == tree.Name })
		if index >= 0 && !strings.Contains(tree.Name, "/") {
			tree.Root = otherProof.Trees[index].Root
		}
	}
	page.Proof = pageProof.Encode()
	return page, nil
}

// fetchWithHeight needs a request without a known height.
func fetchWithHeight(request api.QueryRequest, upstream tamper.Upstream) (api.ProofResponse, uint64, error) {
	response, err := upstream(request)
	if err != nil {
		return response, 0, err
	}
	decoded, err := certificate.Decode(response.Certificate)
	if err != nil {
		return response, 0, err
	}
	return response, decoded.Header.Height, nil
}

// answerAtFirstHeight answers every query under the root of its first answer, whatever the request's bounds.
// It leases that root, which under writes would leave the replica's window before it is stale.
func answerAtFirstHeight() tamper.Attack {
	var mutex sync.Mutex
	var height uint64
	return func(request api.QueryRequest, upstream tamper.Upstream) (api.ProofResponse, error) {
		mutex.Lock()
		defer mutex.Unlock()
		request.Root = api.RootSelector{Height: height, Lease: true}
		response, answeredHeight, err := fetchWithHeight(request, upstream)
		// A request that fails, as when its client cancels it, must not move the lie to a newer root.
		height = cmp.Or(height, answeredHeight)
		return response, err
	}
}
