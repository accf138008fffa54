package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// The widths of the base-36 ids, which keep the order of the dataset's integers.
const (
	userIDWidth  = 4
	postIDWidth  = 5
	topicIDWidth = 3
)

const blockInterval = 250 * time.Millisecond

// signerCount goroutines sign a block faster than the previous one is applied.
const signerCount = 4

func formatID[T uint16 | uint32 | uint64](id T, width int) string {
	digits := strconv.FormatUint(uint64(id), 36)
	return strings.Repeat("0", width-len(digits)) + digits
}

// parseID returns 0 for an absent id. Another malformed id makes the feed differ from the model.
func parseID(id string) uint64 {
	number, _ := strconv.ParseUint(id, 36, 64)
	return number
}

// keepPeerIndexes reduces the bundled schema to the indexes that a like changes in the peers: the
// likes by user and the count in the page. proofjoin also keeps the count in the primary index.
func keepPeerIndexes(definition *schema.Definition) {
	for index := range definition.Collections {
		collection := &definition.Collections[index]
		collection.Pins = nil
		collection.Indexes = slices.DeleteFunc(collection.Indexes, func(index schema.IndexDefinition) bool { return index.Name != "by_topic" })
	}
}

// proofjoinStore is one replica's state. Its write path is the whole state
// machine, with authorization, duplicate detection and stored results, but without signature checks.
type proofjoinStore struct {
	schema  *schema.Schema
	store   *store.Store
	machine *state.Machine
	key     ed25519.PrivateKey
	// preparedBlockCount is the height of the last block from PrepareBlock.
	preparedBlockCount uint64
}

// newProofjoinStore returns a store that is not open yet. editSchema, unless nil, changes the bundled schema.
func newProofjoinStore(editSchema func(*schema.Definition)) (*proofjoinStore, error) {
	s := &proofjoinStore{key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	bundled, err := catalog.ParsePublic([]byte(socialschema.JSON))
	if err != nil {
		return nil, err
	}
	definition := bundled.CopyDefinition()
	if editSchema != nil {
		editSchema(&definition)
	}
	s.schema, err = schema.Compile(definition)
	return s, err
}

func loadProofjoin(editSchema func(*schema.Definition)) func(*dataset) ([]variant, error) {
	return func(data *dataset) ([]variant, error) {
		s, err := newProofjoinStore(editSchema)
		if err != nil {
			return nil, err
		}
		if err := s.loadDocuments(data); err != nil {
			return nil, err
		}
		if editSchema != nil {
			return []variant{{"counts in page, no pins", s.newReader(false), s}}, nil
		}
		return []variant{{"bundled schema", s.newReader(false), s}, {"join index bypassed", s.newReader(true), nil}}, nil
	}
}

func (s *proofjoinStore) loadDocuments(data *dataset) error {
	directory, err := os.MkdirTemp("", "peers-")
	if err != nil {
		return err
	}
	// After Preload, nothing reads or writes the disk, because the benchmark writes no checkpoint.
	defer os.RemoveAll(directory)
	if _, err := bulkload.Load(context.Background(), directory, s.schema, s.listShards(data), bulkload.Options{}); err != nil {
		return err
	}
	if s.store, err = store.Open(directory, store.Options{CacheBytes: 64 << 30}); err != nil {
		return err
	}
	if err := s.store.Preload(context.Background()); err != nil {
		return err
	}
	s.machine, err = state.NewMachine(s.store, state.Options{})
	return err
}

func (s *proofjoinStore) listShards(data *dataset) []bulkload.Shard {
	type fields = map[string]any
	encode := func(collection string, values fields) (schema.Document, error) {
		return s.schema.Encode(schema.Record{Collection: collection, Fields: values})
	}
	users := func(yield func(schema.Document, error) bool) {
		for userID, profile := range data.profiles {
			owner := formatID(uint32(userID), userIDWidth)
			account := write.Account{Owner: owner, Keys: []write.PublicKey{write.GetPublicKey(s.key)}}
			if !yield(account.Encode(s.schema), nil) || !yield(encode("profiles", fields{"id": owner, "owner": owner, "name": "", "bio": string(profile)})) {
				return
			}
		}
	}
	posts := func(yield func(schema.Document, error) bool) {
		for postID := uint64(1); postID < uint64(len(data.posts)); postID++ {
			post := data.posts[postID]
			values := fields{
				"id": formatID(postID, postIDWidth), "owner": formatID(decodeAuthorID(post), userIDWidth), "text": string(post[postHeaderSize:]),
				"topic": formatID(data.postTopics[postID], topicIDWidth), "created_at": time.Unix(int64(postID), 0),
			}
			if quotedID := decodeQuotedID(post); quotedID != 0 {
				values["quote"] = formatID(quotedID, postIDWidth)
			}
			if !yield(encode("posts", values)) {
				return
			}
		}
	}
	likes := func(yield func(schema.Document, error) bool) {
		for storedLike := range data.likes {
			if !yield(s.encodeLike(storedLike)) {
				return
			}
		}
	}
	return []bulkload.Shard{users, posts, likes}
}

func (s *proofjoinStore) encodeLike(l like) (schema.Document, error) {
	return s.schema.Encode(schema.Record{Collection: "likes", Fields: map[string]any{
		"owner": formatID(l.userID, userIDWidth), "post": formatID(l.postID, postIDWidth), "created_at": time.Unix(int64(l.postID), 0),
	}})
}

func (s *proofjoinStore) signLike(collection *schema.Collection, l like, expiry int64) (*write.Signed, error) {
	document, err := s.encodeLike(l)
	if err != nil {
		return nil, err
	}
	layout, err := write.NewLayout(collection, nil, document)
	if err != nil {
		return nil, err
	}
	return write.Sign(&write.Write{
		Account: formatID(l.userID, userIDWidth), Expiry: expiry,
		Operations: []write.Operation{{Kind: write.Put, Collection: document.Collection, Key: document.Key, Body: document.Body, Layout: layout}},
	}, make([]byte, sha256.Size), s.key)
}

func (s *proofjoinStore) PrepareBlock(likes []like) (func() error, error) {
	s.preparedBlockCount++
	height := s.preparedBlockCount
	timestamp := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(height) * blockInterval).UnixMicro()
	collection, err := s.schema.FindCollection("likes")
	if err != nil {
		return nil, err
	}
	writes := make([]*write.Signed, len(likes))
	var signers errgroup.Group
	for first := range signerCount {
		signers.Go(func() (err error) {
			for index := first; index < len(likes) && err == nil; index += signerCount {
				writes[index], err = s.signLike(collection, likes[index], timestamp+(10*time.Second).Microseconds()+int64(index))
			}
			return err
		})
	}
	if err := signers.Wait(); err != nil {
		return nil, err
	}
	return func() error {
		snapshot, _, err := s.machine.Execute(height, timestamp, writes)
		if err == nil {
			s.store.ExpireBefore(snapshot)
		}
		return err
	}, nil
}

func (s *proofjoinStore) GetLikeCount(postID uint64) (uint64, error) {
	posts, err := s.schema.FindCollection("posts")
	if err != nil {
		return 0, err
	}
	value, _, err := s.store.Latest().Tree(posts.Primary().Tree).Get(schema.String.AppendComponent(nil, schema.NewString(formatID(postID, postIDWidth))))
	return schema.DecodeCount(value.GetPart(posts.Embedded[0].Part).Data), err
}

// proofjoinReader answers the product's whole feed. Beyond the peers' feed, it proves the
// moderation record of each post, the count and the viewer's like of each quoted post, the schema,
// and the path from each index to one state root.
type proofjoinReader struct {
	*proofjoinStore
	template           []byte
	plans              query.Cache
	server, client     query.Executor
	prover, tierReader store.Prover
	proof              trie.Proof
	response           []byte
}

func (s *proofjoinStore) newReader(bypassJoinIndex bool) *proofjoinReader {
	return &proofjoinReader{proofjoinStore: s, template: socialschema.GetFeedTemplate(socialschema.TopicTimeline, bypassJoinIndex)}
}

func (p *proofjoinReader) bindRequest(r request) (*query.Plan, []byte, error) {
	plan, err := p.plans.GetPlan(p.schema, p.template)
	if err != nil {
		return nil, nil, err
	}
	parameters := []query.Parameter{{Name: "subject", Value: formatID(r.topic, topicIDWidth)}, {Name: "viewer", Value: formatID(r.viewerID, userIDWidth)}}
	arguments, err := query.Arguments{Parameters: parameters, Limit: pageSize}.Append(nil)
	return plan, arguments, err
}

func (p *proofjoinReader) ProveFeed(r request) ([]byte, error) {
	plan, arguments, err := p.bindRequest(r)
	if err != nil {
		return nil, err
	}
	p.prover.Reset(p.store.Latest())
	p.tierReader.Reset(p.store.Latest())
	p.server.TierReader, p.prover.PacksBodies = &p.tierReader, true
	if err := p.prover.Include(schema.Tree, [][]byte{[]byte(schema.TreeKey)}, 0); err != nil {
		return nil, err
	}
	if err := p.server.Prove(plan, arguments, nil, &p.prover); err != nil {
		return nil, err
	}
	p.response, err = p.prover.AppendProof(p.response[:0])
	return p.response, err
}

func (p *proofjoinReader) VerifyFeed(r request, response []byte) (func() feed, error) {
	plan, arguments, err := p.bindRequest(r)
	if err != nil {
		return nil, err
	}
	if err := p.proof.Verify(response, p.store.Latest().Root()); err != nil {
		return nil, err
	}
	schemaHash, _, err := p.proof.LookupPartHash(schema.Tree, []byte(schema.TreeKey), 0)
	if err != nil {
		return nil, err
	}
	if schemaHash != p.schema.Hash {
		return nil, fmt.Errorf("schema hash is %x, expected %x", schemaHash, p.schema.Hash)
	}
	result, err := p.client.Execute(plan, arguments, nil, &p.proof)
	return func() feed { return convertResult(result) }, err
}

func convertResult(result query.Result) (f feed) {
	quotedPosts, profiles := map[uint64][]byte{}, map[uint64][]byte{}
	convertPost := func(post query.Row) []byte {
		authorID := parseID(post.GetString("owner"))
		profiles[authorID] = post.GetJoin("author").At(0).GetValue("bio")
		header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(authorID)), parseID(post.GetString("quote")))
		return append(header, post.GetValue("text")...)
	}
	for post := range result.Page().All() {
		f.postIDs, f.posts = append(f.postIDs, parseID(post.GetString("id"))), append(f.posts, convertPost(post))
		f.likeCounts = append(f.likeCounts, binary.AppendUvarint(nil, post.GetJoin("like_count").Count()))
		f.viewerLikes = append(f.viewerLikes, post.GetJoin("viewer_like").At(0).Exists())
		if quoted := post.GetJoin("quoted").At(0); quoted.Exists() {
			quotedPosts[parseID(quoted.GetString("id"))] = convertPost(quoted)
		}
	}
	f.quotedPosts, f.profiles = listByKey(quotedPosts), listByKey(profiles)
	return f
}

func listByKey(documents map[uint64][]byte) (values [][]byte) {
	for _, id := range slices.Sorted(maps.Keys(documents)) {
		values = append(values, documents[id])
	}
	return values
}
