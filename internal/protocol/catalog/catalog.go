// Package catalog plans schema changes. A Catalog holds the schema that an admin declared and the tasks
// that remain until the data conforms to it, and derives from those the schema by which blocks execute and
// the one by which clients read. It has no I/O; package state executes the tasks.
package catalog

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// StatePart is the part of the leaf of schema.Tree that holds all but the Public schema, which is part 0.
// It is empty if there is nothing else.
const StatePart = 1

// Catalog is the content of the leaf of schema.Tree. It is immutable.
type Catalog struct {
	// Declared is the schema of the last change. All three schemas have the same collections and fields.
	Declared *schema.Schema
	// Active is what writes maintain: Declared without the indexes, embedded values and pins that cannot be built yet.
	Active *schema.Schema
	// Public is what a client may rely on, in the keys that every client knows. An entry may have more
	// parts than it describes.
	Public *schema.Schema
	State
	// IsScanNew means that Running does not continue the scan of the catalog from which this one was derived.
	IsScanNew    bool
	encodedState []byte
}

// State is what a Catalog holds beyond its schemas.
type State struct {
	// Running lists the tasks of the current scan, and Pending those that follow.
	Running []Task `json:"running,omitempty"`
	Pending []Task `json:"pending,omitempty"`
	// Violations lists the first maxViolationCount that the last change has found.
	Violations []Violation `json:"violations,omitempty"`
	// DroppedCollections cannot be declared again, because a client may still encode documents by their fields.
	DroppedCollections []string `json:"dropped_collections,omitempty"`
	version3State
	// RevisionHeight is that of the block of the last change, or 0 if none has had rules version 4.
	RevisionHeight uint64 `json:"revision_height,omitempty"`
	// FailedChecks lists each index that did not become unique and is not in Violations, until it is dropped or checked again.
	FailedChecks []FailedCheck `json:"failed_checks,omitempty"`
}

func (s *State) hasEmptyState() bool {
	return s.RevisionHeight == 0 && len(s.Running)+len(s.Pending)+len(s.Violations)+len(s.DroppedCollections)+len(s.UsedDropEntries)+len(s.FailedChecks) == 0
}

// storedState is the JSON form of StatePart.
type storedState struct {
	// Declared is a JSON text within a string, so that a client gets its exact bytes.
	Declared string `json:"declared"`
	// DeclaredInFull, unless empty, replaces Declared, which then lacks the keys of rules version 4. The bundled schema has
	// one, and the commands of 57db603 write only if they can parse Declared.
	DeclaredInFull string `json:"declared_in_full,omitempty"`
	State
}

func (c *Catalog) encodeState() ([]byte, error) {
	definition := c.Declared.CopyDefinition()
	clearVersion4Keys(&definition)
	reduced, err := json.Marshal(definition)
	if err != nil {
		return nil, err
	}
	stored := storedState{Declared: string(c.Declared.JSON), State: c.State}
	// Two texts must take no more than the largest schema does.
	if len(reduced) < len(c.Declared.JSON) && len(c.Declared.JSON) <= schema.MaxSchemaBytes/2 {
		stored.Declared, stored.DeclaredInFull = string(reduced), stored.Declared
	}
	return json.Marshal(stored)
}

// New returns the catalog of a state whose trees conform to s, except for its Backfilling indexes.
func New(s *schema.Schema) (*Catalog, error) {
	if IsPublic(s) {
		return newFromPublic(s), nil
	}
	definition := s.CopyDefinition()
	clearTransientKeys(&definition)
	declared, err := schema.Compile(definition)
	if err != nil {
		return nil, err
	}
	c := &Catalog{Declared: declared}
	return c, c.compileSchemas()
}

func newFromPublic(s *schema.Schema) *Catalog {
	c := &Catalog{Declared: s, Active: s, Public: s}
	for _, collection := range s.Collections {
		for _, index := range collection.Indexes {
			if index.Backfilling {
				c.Pending = append(c.Pending, Task{Kind: BuildIndex, Collection: collection.Name, Name: index.Name})
			}
		}
	}
	return c
}

// Decode returns the catalog whose leaf has public as part 0 and state, which it does not retain, as StatePart.
func Decode(public *schema.Schema, state []byte) (*Catalog, error) {
	if len(state) == 0 {
		return newFromPublic(public), nil
	}
	var stored storedState
	if err := json.Unmarshal(state, &stored); err != nil {
		return nil, fmt.Errorf("%w: the state of its change: %w", schema.ErrInvalidSchema, err)
	}
	declared, err := schema.Parse([]byte(cmp.Or(stored.DeclaredInFull, stored.Declared)))
	if err != nil {
		return nil, err
	}
	c := &Catalog{Declared: declared, State: stored.State}
	if err := c.compileSchemas(); err != nil {
		return nil, err
	}
	if c.Public.Hash != public.Hash {
		return nil, fmt.Errorf("%w: its public text does not follow from the state of its change", schema.ErrInvalidSchema)
	}
	return c, nil
}

// Encode returns the value of the leaf.
func (c *Catalog) Encode() trie.Value {
	return trie.NewValue(c.Public.JSON, c.encodedState, c.EncodeActivityPart())
}

// EncodeActivityPart returns the schema.ActivityPart of the leaf. Active and Public have the same indexes.
func (c *Catalog) EncodeActivityPart() (part []byte) {
	for _, index := range c.Active.ListActivityIndexes() {
		if id := index.GetActivityID(); !c.hasTask(BuildActivitySets, index.Collection.Name, index.Name) {
			part = append(part, id[:]...)
		}
	}
	return part
}

// IsEqual reports whether c and other have the same encoding.
func (c *Catalog) IsEqual(other *Catalog) bool {
	return c.Public.Hash == other.Public.Hash && bytes.Equal(c.encodedState, other.encodedState)
}

// ListTasks returns the running tasks, then the pending ones. It is empty once the data conforms to Declared.
func (c *Catalog) ListTasks() []Task { return slices.Concat(c.Running, c.Pending) }

// compileUnlessEqual returns known if it has this definition.
func compileUnlessEqual(definition schema.Definition, known *schema.Schema) (*schema.Schema, error) {
	if hasDefinition(known, definition) {
		return known, nil
	}
	return schema.Compile(definition)
}

func hasDefinition(s *schema.Schema, definition schema.Definition) bool {
	text, err := json.Marshal(definition)
	return err == nil && bytes.Equal(text, s.JSON)
}

// compileActive derives Active from Declared and State.
func (c *Catalog) compileActive() (err error) {
	position := slices.IndexFunc(c.Running, func(task Task) bool { return task.Kind == BuildPins })
	if position < 0 {
		c.Active, err = compileUnlessEqual(c.getActiveDefinition(), c.Declared)
		return err
	}
	if c.Active, err = schema.Compile(c.getActiveDefinition()); err != nil {
		return err
	}
	// A declared index would also list the referrers that the scan has not reached.
	for _, pin := range findCollection(c.Active, c.Running[position].Collection).Pins {
		pin.ReverseIndex, pin.ReverseTree = nil, pin.GetOwnReverseTree()
	}
	return nil
}

// compileSchemas derives the rest of c from Declared and State.
func (c *Catalog) compileSchemas() (err error) {
	if err := c.compileActive(); err != nil {
		return err
	}
	if c.Public, err = compileUnlessEqual(c.getPublicDefinition(), c.Active); err != nil {
		return err
	}
	if c.Public.Hash != c.Declared.Hash || !c.hasEmptyState() {
		c.encodedState, err = c.encodeState()
	}
	return err
}

// findCollection returns nil if s has no collection with this name.
func findCollection(s *schema.Schema, name string) *schema.Collection {
	collection, _ := s.FindCollection(name)
	return collection
}
