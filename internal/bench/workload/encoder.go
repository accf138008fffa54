package workload

import (
	"errors"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// arenaBytes is the size of the allocations that encoded documents share.
const arenaBytes = 64 << 10

// fieldMapping maps the generator's values for one collection to that collection's field numbers.
type fieldMapping struct {
	collection   *schema.Collection
	fieldNumbers []int
}

// Encoder encodes generated documents for one schema. It is not safe for concurrent use. It only appends to arena,
// so earlier results stay valid.
type Encoder struct {
	dataset                                      *Dataset
	accounts, profiles, posts, likes, moderation *fieldMapping
	// follows is nil if the dataset has none.
	follows *fieldMapping
	arena   []byte
	values  []schema.Value
	layouts map[writeShape]write.Layout
}

// writeShape determines the collection of a generated write and the fields that have a value, and so its layout.
type writeShape struct {
	kind     WriteKind
	hasQuote bool
}

// NewEncoder returns an encoder for target, which must have the collections and fields of [Dataset.GetSchemaJSON].
func (d *Dataset) NewEncoder(target *schema.Schema) (*Encoder, error) {
	accounts, accountsErr := findMapping(target, schema.AccountsName, "owner", "keys")
	profiles, profilesErr := findMapping(target, "profiles", "id", "owner", "name", "bio")
	posts, postsErr := findMapping(target, "posts", "id", "owner", "topic", "text", "quote", "created_at")
	likes, likesErr := findMapping(target, "likes", "owner", "post", "created_at")
	moderation, moderationErr := findMapping(target, "moderation", "post", "label")
	var follows *fieldMapping
	var followsErr error
	if d.Spec.Dataset.HasFollows() {
		follows, followsErr = findMapping(target, "follows", "owner", "target")
	}
	if err := errors.Join(accountsErr, profilesErr, postsErr, likesErr, moderationErr, followsErr); err != nil {
		return nil, fmt.Errorf("the schema cannot hold a workload's dataset: %w", err)
	}
	return &Encoder{
		dataset: d, accounts: accounts, profiles: profiles, posts: posts, likes: likes, moderation: moderation, follows: follows,
		layouts: map[writeShape]write.Layout{},
	}, nil
}

func findMapping(target *schema.Schema, collectionName string, fieldNames ...string) (*fieldMapping, error) {
	collection, err := target.FindCollection(collectionName)
	if err != nil {
		return nil, err
	}
	found := &fieldMapping{collection: collection}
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

// EncodeWrite returns the put or the delete of a generated write. [Dataset.ApplyWrite] is its effect on the model.
func (e *Encoder) EncodeWrite(generated Write) write.Operation {
	owner, post := e.addString(UserID(generated.User)), e.addPostID(generated.Post)
	var target *fieldMapping
	values := make([]schema.Value, 0, 5)
	switch generated.Kind {
	case Like, Unlike:
		target, values = e.likes, append(values, owner, post)
	case CreatePost:
		target, values = e.posts, append(values, post, owner, e.addString(TopicID(generated.Topic)), e.addString(e.dataset.WriteText(generated)), e.addPostID(generated.Quote))
	case DeletePost:
		target, values = e.posts, append(values, post)
	case UpdateProfile:
		name, bio := e.dataset.WriteProfile(generated)
		target, values = e.profiles, append(values, owner, owner, e.addString(name), e.addString(bio))
	case Moderate:
		target, values = e.moderation, append(values, post, e.addInt(int64(generated.Label)))
	}
	document := e.encodeDocument(target, values...)
	shape := writeShape{generated.Kind, generated.Quote != 0}
	if e.layouts[shape] == nil {
		e.layouts[shape] = target.newLayout(values)
	}
	if generated.Kind == Unlike || generated.Kind == DeletePost {
		return write.Operation{Kind: write.Delete, Collection: document.Collection, Key: document.Key, Layout: e.layouts[shape]}
	}
	return write.Operation{Kind: write.Put, Collection: document.Collection, Key: document.Key, Body: document.Body, Layout: e.layouts[shape]}
}

// newLayout returns the layout of a document with values, which are in the order of m.fieldNumbers.
func (m *fieldMapping) newLayout(values []schema.Value) write.Layout {
	var fields write.FieldSet
	for index, value := range values {
		if value != nil {
			fields.Add(m.fieldNumbers[index])
		}
	}
	return write.NewFieldLayout(m.collection, fields)
}

// takeAppended returns the bytes that were appended to arena to give extended.
func (e *Encoder) takeAppended(extended []byte) []byte {
	if e.arena = extended[len(extended):]; cap(e.arena) < 256 {
		e.arena = make([]byte, 0, arenaBytes)
	}
	return slices.Clip(extended)
}

func (e *Encoder) addString(text string) schema.Value {
	return e.takeAppended(append(e.arena, text...))
}

func (e *Encoder) addInt(number int64) schema.Value {
	return e.takeAppended(schema.AppendInt(e.arena, number))
}

// addPostID returns the absent value for 0.
func (e *Encoder) addPostID(post PostNumber) schema.Value {
	if post == 0 {
		return nil
	}
	return e.addString(post.ID())
}

// encodeDocument takes values in the order of target.fieldNumbers. The fields after the last one are absent.
func (e *Encoder) encodeDocument(target *fieldMapping, values ...schema.Value) schema.Document {
	collection := target.collection
	e.values = append(e.values[:0], make([]schema.Value, len(collection.Fields))...)
	for index, value := range values {
		e.values[target.fieldNumbers[index]] = value
	}
	document := schema.Document{Collection: collection.Name}
	document.Key = e.takeAppended(collection.AppendKey(e.arena, e.values))
	document.Body = e.takeAppended(collection.AppendBody(e.arena, e.values))
	return document
}
