package workload

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"iter"
	"runtime"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// DeriveUserKey returns the signing key of a dataset user. Only the holder of the admin key can compute it.
func DeriveUserKey(adminKey ed25519.PrivateKey, user int) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, adminKey.Seed())
	mac.Write([]byte("proofjoin workload user key v1 " + UserID(user)))
	return ed25519.PrivateKey(voi.NewKeyFromSeed(mac.Sum(nil)))
}

// Genesis returns the dataset's documents, and an account for each user, as one shard for each core.
// target must have the collections and fields of [Dataset.GetSchemaJSON].
func (d *Dataset) Genesis(target *schema.Schema, adminKey ed25519.PrivateKey) ([]iter.Seq2[schema.Document, error], error) {
	return d.Shards(target, adminKey, runtime.GOMAXPROCS(0))
}

// Shards is [Dataset.Genesis] with a given number of shards. The set of documents does not depend on that number.
// Shards may be read concurrently and repeatedly, and the caller may keep their documents.
func (d *Dataset) Shards(target *schema.Schema, adminKey ed25519.PrivateKey, shardCount int) ([]iter.Seq2[schema.Document, error], error) {
	template, err := d.NewEncoder(target)
	if err != nil {
		return nil, err
	}
	shards := make([]iter.Seq2[schema.Document, error], shardCount)
	for shard := range shards {
		shards[shard] = func(yield func(schema.Document, error) bool) {
			e, generator, isStopped := *template, d.NewUserListGenerator(), false
			emit := func(target *fieldMapping, values ...schema.Value) {
				isStopped = isStopped || !yield(e.encodeDocument(target, values...), nil)
			}
			for user := d.UserCount * shard / shardCount; user < d.UserCount*(shard+1)/shardCount && !isStopped; user++ {
				id := e.addString(UserID(user))
				name, bio := d.Profile(user)
				emit(e.accounts, id, codec.AppendPrefixed(nil, write.GetPublicKey(DeriveUserKey(adminKey, user)).String()))
				emit(e.profiles, id, id, e.addString(name), e.addString(bio))
				for _, followed := range generator.ListFollowedUsers(user) {
					emit(e.follows, id, e.addString(UserID(followed)))
				}
			}
			for post := d.PostCount * shard / shardCount; post < d.PostCount*(shard+1)/shardCount && !isStopped; post++ {
				id, fields := e.addPostID(d.PostNumber(post)), d.Post(post)
				emit(e.posts, id, e.addString(UserID(fields.Author)), e.addString(TopicID(fields.Topic)),
					e.addString(d.PostText(post)), e.addPostID(fields.Quote), e.addInt(d.PostTime(post)))
				for _, user := range generator.ListLikers(post) {
					emit(e.likes, e.addString(UserID(user)), id, e.addInt(d.LikeTime(user, post)))
				}
				if label, found := d.Moderation(post); found {
					emit(e.moderation, id, e.addInt(int64(label)))
				}
			}
		}
	}
	return shards, nil
}
