package schema

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	maxNameBytes       = 64
	maxCollectionCount = 128
	maxFieldCount      = 128
	maxIndexCount      = 16
	maxArrayItems      = 256
	defaultMaxBytes    = 64 << 10
	defaultMaxItems    = 32

	maxRevisionMemberBytes = 64
)

var namePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_]{0,63}$`)

// CheckName checks the name of a collection, a field, an index, a role or a part of a query.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name is %.80q, expected a letter and at most %d more letters, digits or underscores", name, maxNameBytes-1)
	}
	return nil
}

// Parse validates a schema file. An error names the line and the field.
func Parse(data []byte) (*Schema, error) { return parseSchema(data, strictjson.Decode) }

// ParseWithReplacement is Parse that reads an unpaired surrogate as U+FFFD, as rules versions 1 and 2 do.
func ParseWithReplacement(data []byte) (*Schema, error) {
	return parseSchema(data, strictjson.DecodeWithReplacement)
}

func parseSchema(data []byte, decode func(data []byte, maxBytes int, destination any) (*strictjson.File, error), checks ...func(compiler) error) (*Schema, error) {
	parsed := &Schema{}
	file, err := decode(data, MaxSchemaBytes+maxRevisionMemberBytes, &parsed.definition)
	parsed.Revision = parsed.definition.Revision
	parsed.definition.Revision = ""
	if len(data) > MaxSchemaBytes+getRevisionMemberBytes(parsed.Revision) {
		err = fmt.Errorf("input has %d bytes, expected at most %d", len(data), MaxSchemaBytes)
	}
	for _, step := range append(checks, compiler.compileSchema) {
		if err == nil {
			err = step(compiler{parsed, file})
		}
	}
	if err == nil {
		parsed.JSON, err = json.Marshal(parsed.definition)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidSchema, err)
	}
	parsed.Hash = trie.HashPart(parsed.JSON)
	return parsed, nil
}

// getRevisionMemberBytes returns the size that revision adds to a canonical text.
func getRevisionMemberBytes(revision string) int {
	if revision == "" {
		return 0
	}
	return min(len(`"revision":"",`)+len(revision), maxRevisionMemberBytes)
}

// Compile validates a definition that was built or edited in Go.
func Compile(definition Definition) (*Schema, error) {
	data, err := json.Marshal(definition)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidSchema, err)
	}
	return Parse(data)
}

// CopyDefinition returns a copy of the schema's definition, which the caller may edit.
func (s *Schema) CopyDefinition() Definition {
	var definition Definition
	if err := json.Unmarshal(s.JSON, &definition); err != nil {
		panic(fmt.Sprintf("canonical schema JSON does not decode: %v", err))
	}
	return definition
}

// compiler resolves a Definition into its Schema.
type compiler struct {
	*Schema
	*strictjson.File
}

func (c compiler) compileSchema() error {
	if c.definition.Version != Version {
		return c.Errorf("version", "version is %d, expected %d", c.definition.Version, Version)
	}
	if count := len(c.definition.Collections); count == 0 || count > maxCollectionCount {
		return c.Errorf("collections", "found %d collections, expected 1 to %d", count, maxCollectionCount)
	}
	definitions := append([]CollectionDefinition{defineAccounts(), defineTombstones()}, c.definition.Collections...)
	for number, definition := range definitions {
		if err := checkNewName(definition.Name, c.FindCollection); err != nil && number >= systemCollectionCount {
			return c.Errorf(strictjson.JoinIndex("", "collections", number-systemCollectionCount)+".name", "%w", err)
		}
		c.Collections = append(c.Collections, &Collection{Name: definition.Name, Number: number, Tombstones: definition.Tombstones})
	}
	c.Accounts, c.Tombstones = c.Collections[0], c.Collections[1]
	// Each pass depends on the earlier passes over all collections.
	for _, pass := range []func(*Collection, *CollectionDefinition, string) error{
		c.compileFields, c.compilePeriods, c.compileReferences, c.compileWrite, c.compileQuota, c.compileRules, c.compileEmbedded, c.compileIndexes, c.compilePins,
	} {
		for number, collection := range c.Collections {
			if err := pass(collection, &definitions[number], strictjson.JoinIndex("", "collections", number-systemCollectionCount)); err != nil {
				return err
			}
		}
	}
	return cmp.Or(c.checkActivitySets(), c.checkChangeStream())
}

// checkNewName checks that name is valid and that find does not know it yet.
func checkNewName[T any](name string, find func(string) (T, error)) error {
	if _, err := find(name); err == nil {
		return fmt.Errorf("name %q is already in use", name)
	}
	return CheckName(name)
}

func (c compiler) compileFields(collection *Collection, definition *CollectionDefinition, path string) error {
	if len(definition.Fields) > maxFieldCount {
		return c.Errorf(path+".fields", "found %d fields, expected at most %d", len(definition.Fields), maxFieldCount)
	}
	bodyFieldCount := 0
	for number, fieldDefinition := range definition.Fields {
		field, err := newField(fieldDefinition)
		if err = cmp.Or(checkNewName(fieldDefinition.Name, collection.FindStoredField), err); err != nil {
			return c.Errorf(strictjson.JoinIndex(path, "fields", number), "%w", err)
		}
		field.Number, field.BodyIndex, field.IsDropped = number, -1, isDropped(definition, number)
		if !slices.Contains(definition.PrimaryKey, field.Name) {
			field.BodyIndex = bodyFieldCount
			bodyFieldCount++
		}
		if fieldDefinition.BlockTime {
			if field.Type != Timestamp || field.Optional || field.BodyIndex < 0 || collection.BlockTimeField != nil {
				return c.Errorf(strictjson.JoinIndex(path, "fields", number), "block_time is for one required timestamp outside the primary key")
			}
			collection.BlockTimeField = field
		}
		if collection.Fields = append(collection.Fields, field); field.IsDropped {
			collection.DroppedFields = append(collection.DroppedFields, field)
		} else {
			collection.VisibleFields = append(collection.VisibleFields, field)
		}
	}
	if len(definition.PrimaryKey) == 0 {
		return c.Errorf(path+".primary_key", "expected at least one field name")
	}
	for index, name := range definition.PrimaryKey {
		field, err := collection.FindField(name)
		if err == nil && (!field.isRequiredScalar() || slices.Contains(collection.PrimaryKey, field)) {
			err = fmt.Errorf("field %q is repeated, optional, JSON or an array", name)
		}
		if err != nil {
			return c.Errorf(strictjson.JoinIndex(path, "primary_key", index), "%w", err)
		}
		collection.PrimaryKey = append(collection.PrimaryKey, field)
	}
	return nil
}

func (f *Field) isRequiredScalar() bool { return !f.Optional && f.Type < JSON }

func newField(definition FieldDefinition) (*Field, error) {
	field := &Field{
		Name: definition.Name, Optional: definition.Optional, MinBytes: definition.MinBytes,
		MaxBytes: cmp.Or(definition.MaxBytes, defaultMaxBytes), MaxItems: cmp.Or(definition.MaxItems, defaultMaxItems),
		Min: *cmp.Or(definition.Min, new(int64(math.MinInt64))), Max: *cmp.Or(definition.Max, new(int64(math.MaxInt64))),
	}
	for field.Type < typeCount && field.Type.String() != definition.Type {
		field.Type++
	}
	switch {
	case field.Name == "collection":
		return nil, errors.New(`the name "collection" is reserved for JSON Lines records`)
	case definition.Dropped && !definition.Optional:
		return nil, errors.New("a dropped field must be optional")
	case field.Type == typeCount:
		return nil, fmt.Errorf("type is %.64q, expected string, int, timestamp, bool, json or string_array", definition.Type)
	case field.Type.getWidth() != 0 && (definition.MinBytes != 0 || definition.MaxBytes != 0):
		return nil, fmt.Errorf("min_bytes and max_bytes do not apply to type %v", field.Type)
	case field.Type != StringArray && definition.MaxItems != 0:
		return nil, fmt.Errorf("max_items does not apply to type %v", field.Type)
	case field.Type != Int && (definition.Min != nil || definition.Max != nil):
		return nil, fmt.Errorf("min and max do not apply to type %v", field.Type)
	case field.MinBytes < 0 || field.MinBytes > field.MaxBytes || field.MaxBytes > MaxBodyBytes:
		return nil, fmt.Errorf("min_bytes is %d and max_bytes is %d, expected 0 <= min_bytes <= max_bytes <= %d", field.MinBytes, field.MaxBytes, MaxBodyBytes)
	case field.MaxItems < 0 || field.MaxItems > maxArrayItems:
		return nil, fmt.Errorf("max_items is %d, expected 1 to %d", field.MaxItems, maxArrayItems)
	case field.Min > field.Max:
		return nil, fmt.Errorf("min is %d, expected at most max, which is %d", field.Min, field.Max)
	case field.Type == Timestamp:
		field.Min, field.Max = minTimestamp, maxTimestamp
	}
	return field, nil
}

func (c compiler) compileReferences(collection *Collection, definition *CollectionDefinition, path string) error {
	for _, field := range collection.Fields {
		name := definition.Fields[field.Number].References
		if name == "" {
			continue
		}
		target, err := c.FindCollection(name)
		if err == nil && target.Number < systemCollectionCount {
			err = fmt.Errorf("%q is a system collection", name)
		} else if err == nil && (len(target.PrimaryKey) != 1 || target.PrimaryKey[0].Type != field.Type) {
			err = fmt.Errorf("expected the primary key of %q to be one field of type %v", name, field.Type)
		}
		if err != nil {
			return c.Errorf(strictjson.JoinIndex(path, "fields", field.Number)+".references", "%w", err)
		}
		field.References = target
	}
	return nil
}

func (c compiler) compileWrite(collection *Collection, definition *CollectionDefinition, path string) error {
	collection.WriteRoles, collection.TakedownRoles = definition.Write.Roles, definition.Write.TakedownRoles
	for _, role := range slices.Concat(collection.WriteRoles, collection.TakedownRoles) {
		if err := CheckName(role); err != nil {
			return c.Errorf(path+".write", "role: %w", err)
		}
	}
	if definition.Write.OwnerField == "" {
		return nil
	}
	field, err := collection.FindField(definition.Write.OwnerField)
	if err == nil && (field.Type != String || field.Optional) {
		err = fmt.Errorf("expected field %q to be a required string", field.Name)
	}
	if err != nil {
		return c.Errorf(path+".write.owner_field", "%w", err)
	}
	collection.OwnerField = field
	return nil
}
