package workload

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// arenaBytes is the size of the allocations that encoded documents share.
const arenaBytes = 64 << 10

// DeriveUserKey returns the signing key of a dataset user. Only the holder of the admin key can compute it.
func DeriveUserKey(adminKey ed25519.PrivateKey, user int) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, adminKey.Seed())
	mac.Write([]byte("proofjoin workload user key v1 " + UserID(user)))
	return ed25519.PrivateKey(voi.NewKeyFromSeed(mac.Sum(nil)))
}

// Genesis returns the dataset's documents, and an account for each user, as one shard for each core.
// target must have the collections and fields of the social schema.
func (d *Dataset) Genesis(target *schema.Schema, adminKey ed25519.PrivateKey) ([]iter.Seq2[schema.Document, error], error) {
	return d.Shards(target, adminKey, runtime.GOMAXPROCS(0))
}

// Shards is [Dataset.Genesis] with a given number of shards. The set of documents does not depend on that number.
// Shards may be read concurrently and repeatedly, and the caller may keep their documents.
func (d *Dataset) Shards(target *schema.Schema, adminKey ed25519.PrivateKey, shardCount int) ([]iter.Seq2[schema.Document, error], error) {
	accounts, accountsErr := findLayout(target, schema.AccountsName, "owner", "keys")
	profiles, profilesErr := findLayout(target, "profiles", "id", "owner", "name", "bio")
	posts, postsErr := findLayout(target, "posts", "id", "owner", "topic", "created_at", "text", "quote")
	likes, likesErr := findLayout(target, "likes", "owner", "post", "created_at")
	moderation, moderationErr := findLayout(target, "moderation", "post", "label")
	if err := errors.Join(accountsErr, profilesErr, postsErr, likesErr, moderationErr); err != nil {
		return nil, fmt.Errorf("the schema cannot hold a workload's dataset: %w", err)
	}
	shards := make([]iter.Seq2[schema.Document, error], shardCount)
	for shard := range shards {
		shards[shard] = func(yield func(schema.Document, error) bool) {
			e, generator := &shardEncoder{yield: yield}, d.NewLikerGenerator()
			for user := d.UserCount * shard / shardCount; user < d.UserCount*(shard+1)/shardCount && !e.isStopped; user++ {
				id := e.addString(UserID(user))
				name, bio := d.Profile(user)
				e.emit(accounts, id, codec.AppendPrefixed(nil, write.GetPublicKey(DeriveUserKey(adminKey, user)).String()))
				e.emit(profiles, id, id, e.addString(name), e.addString(bio))
			}
			for post := d.PostCount * shard / shardCount; post < d.PostCount*(shard+1)/shardCount && !e.isStopped; post++ {
				id, fields := e.addString(d.PostNumber(post).ID()), d.Post(post)
				var quote schema.Value
				if fields.Quote != 0 {
					quote = e.addString(fields.Quote.ID())
				}
				e.emit(posts, id, e.addString(UserID(fields.Author)), e.addString(TopicID(fields.Topic)),
					e.addInt(d.PostTime(post)), e.addString(d.PostText(post)), quote)
				for _, user := range generator.ListLikers(post) {
					e.emit(likes, e.addString(UserID(user)), id, e.addInt(d.LikeTime(user, post)))
				}
				if label, found := d.Moderation(post); found {
					e.emit(moderation, id, e.addInt(int64(label)))
				}
			}
		}
	}
	return shards, nil
}

// layout maps the generator's values for one collection to that collection's field numbers.
type layout struct {
	collection   *schema.Collection
	fieldNumbers []int
}

func findLayout(target *schema.Schema, collectionName string, fieldNames ...string) (*layout, error) {
	collection, err := target.FindCollection(collectionName)
	if err != nil {
		return nil, err
	}
	found := &layout{collection: collection}
	for _, name := range fieldNames {
		field, err := collection.FindField(name)
		if err != nil {
			return nil, err
		}
		found.fieldNumbers = append(found.fieldNumbers, field.Number)
	}
	for _, field := range collection.Fields {
		if !field.Optional && !slices.Contains(fieldNames, field.Name) {
			return nil, fmt.Errorf("collection %q requires the field %q, which is not generated", collectionName, field.Name)
		}
	}
	return found, nil
}

// shardEncoder encodes the documents of one shard. It only appends to arena, so earlier slices stay valid.
type shardEncoder struct {
	yield     func(schema.Document, error) bool
	isStopped bool
	arena     []byte
	values    []schema.Value
}

// takeAppended returns the bytes that were appended to arena to give extended.
func (e *shardEncoder) takeAppended(extended []byte) []byte {
	if e.arena = extended[len(extended):]; cap(e.arena) < 256 {
		e.arena = make([]byte, 0, arenaBytes)
	}
	return slices.Clip(extended)
}

func (e *shardEncoder) addString(text string) schema.Value {
	return e.takeAppended(append(e.arena, text...))
}

func (e *shardEncoder) addInt(number int64) schema.Value {
	return e.takeAppended(schema.AppendInt(e.arena, number))
}

// emit yields a document whose values are in the order of target.fieldNumbers.
func (e *shardEncoder) emit(target *layout, values ...schema.Value) {
	if e.isStopped {
		return
	}
	collection := target.collection
	e.values = append(e.values[:0], make([]schema.Value, len(collection.Fields))...)
	for index, value := range values {
		e.values[target.fieldNumbers[index]] = value
	}
	document := schema.Document{Collection: collection.Name}
	document.Key = e.takeAppended(collection.AppendKey(e.arena, e.values))
	document.Body = e.takeAppended(collection.AppendBody(e.arena, e.values))
	e.isStopped = !e.yield(document, nil)
}
