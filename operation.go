package proofjoin

import (
	"fmt"
	"maps"

	"github.com/proofjoin/proofjoin/internal/client/structs"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// Fields maps names to values. A value is a string, an integer, a bool, a time.Time, a []string or,
// in a JSON field, anything that encoding/json marshals; a json.RawMessage is stored byte for byte.
// A named type stands for its underlying type, and a pointer for its target. So in a JSON field, a
// "type T json.RawMessage" is a []byte, which encoding/json writes as base64. An absent field is
// omitted or nil.
//
// The map that Row.Decode returns has the key "$fields" if a join hides a field. An operation takes
// such a field from there. Delete the keys of all joins from the map first.
//
// Each operation also takes a struct, or a pointer to one, in place of Fields; see DecodeRow.
type Fields = map[string]any

// Operation is one step of an atomic write. It refers to its document, which Session.Write or Session.Submit
// encodes and checks against the schema before it returns.
type Operation struct {
	encoded write.Operation
	// If hasDocument, document is encoded into the key and body, and expected into a condition.
	hasDocument        bool
	document, expected any
}

func newDocumentOperation(kind write.Kind, collection string, document any) Operation {
	return Operation{encoded: write.Operation{Kind: kind, Collection: collection}, hasDocument: true, document: document}
}

// Put creates or replaces a whole document, so it removes each field that document omits. The cluster
// sets the collection's block time field, if any.
func Put(collection string, document any) Operation {
	return newDocumentOperation(write.Put, collection, document)
}

// Update changes the document with the primary key fields in changes. It sets the other fields of
// changes, removes those that are nil, and keeps all that changes omits. If the document does not
// exist, the write fails as "condition_failed".
func Update(collection string, changes any) Operation {
	return Upsert(collection, changes).IfPresent()
}

// Upsert is Update, except that it creates a missing document, for which changes must have every
// required field.
func Upsert(collection string, changes any) Operation {
	return newDocumentOperation(write.Update, collection, changes)
}

// Increment adds each int field of addends to that of the document with the primary key fields in addends, or to 0 if the
// field is absent. It needs no read, so concurrent increments do not conflict. Like Upsert, it creates a missing document.
// If a sum is outside its field's min and max, the write fails as "out_of_range".
func Increment(collection string, addends any) Operation {
	return newDocumentOperation(write.Increment, collection, addends)
}

// Delete removes the document with the primary key fields in key, if it exists.
func Delete(collection string, key any) Operation {
	return newDocumentOperation(write.Delete, collection, key)
}

// Takedown is Delete for a moderator. The key can never be written again.
func Takedown(collection string, key any) Operation {
	return newDocumentOperation(write.Takedown, collection, key)
}

// Check changes nothing. With a condition, it makes the write depend on another document.
func Check(collection string, key any) Operation {
	return newDocumentOperation(write.Check, collection, key)
}

// IfAbsent makes the write fail as "condition_failed" if the operation's document exists.
func (o Operation) IfAbsent() Operation {
	o.encoded.Condition, o.expected = write.Condition{Kind: write.IfAbsent}, nil
	return o
}

// IfPresent makes the write fail as "condition_failed" unless the operation's document exists.
func (o Operation) IfPresent() Operation {
	o.encoded.Condition, o.expected = write.Condition{Kind: write.IfPresent}, nil
	return o
}

// IfUnchanged makes the write fail as "condition_failed" unless the operation's document has
// exactly the fields of document, as an earlier query returned them.
func (o Operation) IfUnchanged(document any) Operation {
	o.encoded.Condition, o.expected = write.Condition{Kind: write.IfBodyHash}, document
	return o
}

func newAccountOperation(kind write.Kind, account Account) Operation {
	return Operation{encoded: write.Operation{Kind: kind, Account: &account}}
}

// CreateAccount creates an account. It needs the role "registrar", or "admin" if account has roles.
func CreateAccount(account Account) Operation {
	return newAccountOperation(write.CreateAccount, account)
}

// AddKeys lets more keys sign for the account owner.
func AddKeys(owner string, keys ...PublicKey) Operation {
	return newAccountOperation(write.AddKeys, Account{Owner: owner, Keys: keys})
}

// RevokeKeys removes keys from the account owner. At least one must remain.
func RevokeKeys(owner string, keys ...PublicKey) Operation {
	return newAccountOperation(write.RevokeKeys, Account{Owner: owner, Keys: keys})
}

// ReplaceKeys makes keys the only keys of the account owner. Its recovery key may sign this.
func ReplaceKeys(owner string, keys ...PublicKey) Operation {
	return newAccountOperation(write.ReplaceKeys, Account{Owner: owner, Keys: keys})
}

// SetRecoveryKey sets the recovery key of the account owner, or removes it if key is nil.
func SetRecoveryKey(owner string, key *PublicKey) Operation {
	return newAccountOperation(write.SetRecoveryKey, Account{Owner: owner, RecoveryKey: key})
}

// SetRoles replaces the roles of the account owner. It needs the role "admin".
func SetRoles(owner string, roles ...string) Operation {
	return newAccountOperation(write.SetRoles, Account{Owner: owner, Roles: roles})
}

// SetSuspended suspends or reinstates the account owner. It needs the role "moderator".
func SetSuspended(owner string, suspended bool) Operation {
	return newAccountOperation(write.SetSuspended, Account{Owner: owner, Suspended: suspended})
}

// SetWriteLimit limits the operations per minute of the account owner; 0 removes the limit.
// It needs the role "moderator".
func SetWriteLimit(owner string, operationsPerMinute int) Operation {
	return newAccountOperation(write.SetWriteLimit, Account{Owner: owner, WriteLimit: operationsPerMinute})
}

// DeleteAccount deletes the account owner, whose name can never be used again. Later blocks delete its
// documents; see Session.DeleteAccount. Its recovery key may sign this, its own keys if it has no recovery
// key, and another account with the role "admin".
func DeleteAccount(owner string) Operation {
	return newAccountOperation(write.DeleteAccount, Account{Owner: owner})
}

// SetSchema starts a schema change, which docs/schema-changes.md describes; see also Session.WaitForSchemaChange.
// It needs the role "admin", and must be the only operation of its write. Unless it changes nothing, schemaJSON must have the
// current "revision", which Session.FetchSchema includes and WithRevision adds.
func SetSchema(schemaJSON []byte) Operation {
	return Operation{encoded: write.Operation{Kind: write.SetSchema, Body: schemaJSON, CanRemovePrivateKeys: true}}
}

// NewEncodedOperation wraps an operation that is already in wire form. It is for this module's
// tools, such as import.
func NewEncodedOperation(encoded write.Operation) Operation { return Operation{encoded: encoded} }

func encodeOperations(current *schema.Schema, operations []Operation) ([]write.Operation, error) {
	encoded := make([]write.Operation, len(operations))
	for index, operation := range operations {
		var err error
		if encoded[index], err = operation.encode(current); err != nil {
			return nil, fmt.Errorf("operation %d: %w", index, err)
		}
	}
	return encoded, nil
}

// getFields is structs.GetFields without the dropped fields that document leaves absent, as an app from before the drop may.
// It also returns the placeholders of those fields.
func getFields(collection *schema.Collection, document any, isUpdate bool) (fields Fields, placeholders []*schema.Field, err error) {
	fields, err = structs.GetFields(collection, document, isUpdate)
	for _, field := range collection.Fields {
		if input, isNamed := fields[field.Name]; field.IsDropped && isNamed {
			if value, err := field.Type.Encode(input); err == nil && value == nil {
				fields, placeholders = maps.Clone(fields), append(placeholders, field)
				delete(fields, field.Name)
			}
		}
	}
	return fields, placeholders, err
}

func (o Operation) encode(current *schema.Schema) (write.Operation, error) {
	encoded := o.encoded
	if !o.hasDocument {
		return encoded, nil
	}
	collection, err := current.FindCollection(encoded.Collection)
	if err != nil {
		return encoded, err
	}
	var expected schema.Document
	if encoded.Condition.Kind == write.IfBodyHash {
		fields, _, err := getFields(collection, o.expected, false)
		if err == nil {
			expected, err = collection.Encode(fields)
		}
		if err != nil {
			return encoded, fmt.Errorf("condition: %w", err)
		}
		encoded.Condition = write.NewBodyCondition(expected.Body)
	}
	fields, placeholders, err := getFields(collection, o.document, encoded.Kind == write.Update)
	if err != nil {
		return encoded, err
	}
	var document schema.Document
	var removed []*schema.Field
	switch encoded.Kind {
	case write.Put:
		document, err = collection.Encode(fields)
	case write.Update:
		document, removed, err = collection.EncodePartial(fields)
		// current may be outdated. Replicas reject the removal of a placeholder whose name has been declared again.
		removed = append(removed, placeholders...)
	case write.Increment:
		document, err = collection.EncodeAddends(fields)
	default:
		document.Key, err = collection.EncodeKey(fields)
	}
	if err != nil {
		return encoded, err
	}
	encoded.Key, encoded.Body = document.Key, document.Body
	for _, field := range removed {
		encoded.Removed.Add(field.Number)
	}
	encoded.Layout, err = write.NewLayout(collection, encoded.Removed, document, expected)
	return encoded, err
}
