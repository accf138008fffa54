package write

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"unicode/utf8"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Kind is the kind of an Operation.
type Kind uint8

// The kinds of operation, each with the fields of Operation that it uses.
const (
	// Put creates or replaces a document (Collection, Key, Body, Condition). The collection's
	// timestamp field gets the block's timestamp, or keeps the value of the replaced document.
	Put Kind = iota + 1
	// Import is Put for an admin: it stores Body unchanged, also in a system collection.
	Import
	// Delete removes a document if it exists (Collection, Key, Condition).
	Delete
	// Takedown is Delete for one of the collection's takedown roles: the key can never be written again, and replicas erase the bytes.
	Takedown
	// Check changes nothing, and rejects the write unless its condition holds (Collection, Key, Condition).
	Check

	// CreateAccount creates Account, which must not exist.
	CreateAccount
	// AddKeys adds Account.Keys to the account Account.Owner.
	AddKeys
	// RevokeKeys removes Account.Keys from the account Account.Owner. At least one key must remain.
	RevokeKeys
	// ReplaceKeys recovers the account Account.Owner: Account.Keys become its only keys.
	ReplaceKeys
	// SetRecoveryKey sets the recovery key of the account Account.Owner to Account.RecoveryKey.
	SetRecoveryKey
	// SetRoles sets the roles of the account Account.Owner to Account.Roles.
	SetRoles
	// SetSuspended sets the suspension of the account Account.Owner to Account.Suspended.
	SetSuspended
	// SetWriteLimit sets the write limit of the account Account.Owner to Account.WriteLimit.
	SetWriteLimit

	// SetSchema replaces the schema with the JSON in Body (Body, Condition). It is its write's only operation.
	SetSchema
	// SetMembership replaces the membership document with Body (Body, Condition). It is its write's only operation.
	SetMembership

	// Update is Put, except that each field that Body lacks keeps its stored value unless it is in
	// Removed (Collection, Key, Body, Removed, Condition).
	Update

	// DeleteAccount removes the keys and rights of the account Account.Owner, and has later blocks delete its documents.
	DeleteAccount

	// SetPosition sets the signing account's position with the name Key to Body, or deletes it if Body is empty (Key, Body, Condition).
	SetPosition

	// Increment is Update, except that each field of Body is an int that is added to the stored value, or to 0 if that
	// is absent (Collection, Key, Body, Condition).
	Increment
)

// operationField is a set of the fields that an operation encodes, in the order of the constants.
type operationField uint16

const (
	fieldDocumentKey operationField = 1 << iota
	fieldPosition
	fieldBody
	fieldRemoved
	fieldCondition
	fieldOwner
	fieldKeys
	fieldRecoveryKey
	fieldRoles
	fieldSuspended
	fieldWriteLimit
)

// getFields returns the fields of an operation of kind k, or 0 if k is unknown.
func (k Kind) getFields() operationField {
	switch k {
	case Put, Import, Increment:
		return fieldDocumentKey | fieldBody | fieldCondition
	case Update:
		return fieldDocumentKey | fieldBody | fieldRemoved | fieldCondition
	case Delete, Takedown, Check:
		return fieldDocumentKey | fieldCondition
	case CreateAccount:
		return fieldOwner | fieldKeys | fieldRecoveryKey | fieldRoles | fieldSuspended | fieldWriteLimit
	case AddKeys, RevokeKeys, ReplaceKeys:
		return fieldOwner | fieldKeys
	case SetRecoveryKey:
		return fieldOwner | fieldRecoveryKey
	case SetRoles:
		return fieldOwner | fieldRoles
	case SetSuspended:
		return fieldOwner | fieldSuspended
	case SetWriteLimit:
		return fieldOwner | fieldWriteLimit
	case DeleteAccount:
		return fieldOwner
	case SetPosition:
		return fieldPosition | fieldCondition
	case SetSchema, SetMembership:
		return fieldBody | fieldCondition
	}
	return 0
}

// IsDocumentOperation reports whether an operation of kind k names a document by Collection and Key.
func (k Kind) IsDocumentOperation() bool { return k.getFields()&fieldDocumentKey != 0 }

// HasBody reports whether an operation of kind k has a Body.
func (k Kind) HasBody() bool { return k.getFields()&fieldBody != 0 }

// IsPartial reports whether an operation of kind k keeps the stored value of each field that its Body lacks.
func (k Kind) IsPartial() bool { return k == Update || k == Increment }

// IsAccountOperation reports whether an operation of kind k has an Account.
func (k Kind) IsAccountOperation() bool { return k.getFields()&fieldOwner != 0 }

// Operation is one step of a write. It sees the effects of the steps before it.
type Operation struct {
	Kind       Kind
	Collection string
	// Key and Body are those of a schema.Document.
	Key, Body []byte
	Removed   FieldSet
	Condition Condition
	Account   *Account
	// Layout is optional in a document operation, and unused in others.
	Layout Layout
	// CanRemovePrivateKeys marks a SetSchema from a client that can read the keys which the public schema omits.
	CanRemovePrivateKeys bool
}

// ConditionKind is the kind of a Condition.
type ConditionKind uint8

// The kinds of condition.
const (
	// Always holds in every state.
	Always ConditionKind = iota
	// IfAbsent holds if the document does not exist.
	IfAbsent
	// IfPresent holds if the document exists.
	IfPresent
	// IfBodyHash holds if the document exists and the SHA-256 of its body is BodyHash.
	IfBodyHash
)

// Condition is a requirement on the document that an operation names. The zero value always holds.
type Condition struct {
	Kind     ConditionKind
	BodyHash [sha256.Size]byte
}

// NewBodyCondition returns the condition that the document's stored body equals body.
func NewBodyCondition(body []byte) Condition { return Condition{IfBodyHash, sha256.Sum256(body)} }

// Holds reports whether c holds for the stored body, which is empty if the document is absent.
func (c *Condition) Holds(body []byte) bool {
	switch c.Kind {
	case IfAbsent:
		return len(body) == 0
	case IfPresent:
		return len(body) > 0
	case IfBodyHash:
		return len(body) > 0 && sha256.Sum256(body) == c.BodyHash
	}
	return true
}

func appendOperation(data []byte, operation *Operation) []byte {
	data = append(data, byte(operation.Kind))
	fields := operation.Kind.getFields()
	if fields&fieldDocumentKey != 0 {
		data = codec.AppendPrefixed(codec.AppendPrefixed(data, operation.Collection), operation.Key)
	}
	if fields&fieldPosition != 0 {
		data = appendPositionFields(data, operation)
	}
	if fields&fieldBody != 0 {
		data = codec.AppendPrefixed(data, operation.Body)
	}
	if fields&fieldRemoved != 0 {
		data = codec.AppendPrefixed(data, []byte(operation.Removed))
	}
	if fields&fieldCondition != 0 {
		data = append(data, byte(operation.Condition.Kind))
		if operation.Condition.Kind == IfBodyHash {
			data = append(data, operation.Condition.BodyHash[:]...)
		}
	}
	if fields&fieldOwner != 0 {
		data = appendAccountFields(data, cmp.Or(operation.Account, &Account{}), fields)
	}
	return data
}

func appendAccountFields(data []byte, account *Account, fields operationField) []byte {
	data = codec.AppendPrefixed(data, account.Owner)
	if fields&fieldKeys != 0 {
		data = binary.AppendUvarint(data, uint64(len(account.Keys)))
		for _, key := range account.Keys {
			data = append(data, key[:]...)
		}
	}
	if fields&fieldRecoveryKey != 0 {
		if data = appendFlag(data, account.RecoveryKey != nil); account.RecoveryKey != nil {
			data = append(data, account.RecoveryKey[:]...)
		}
	}
	if fields&fieldRoles != 0 {
		data = binary.AppendUvarint(data, uint64(len(account.Roles)))
		for _, role := range account.Roles {
			data = codec.AppendPrefixed(data, role)
		}
	}
	if fields&fieldSuspended != 0 {
		data = appendFlag(data, account.Suspended)
	}
	if fields&fieldWriteLimit != 0 {
		data = binary.AppendUvarint(data, uint64(account.WriteLimit))
	}
	return data
}

func appendFlag(data []byte, flag bool) []byte {
	if flag {
		return append(data, 1)
	}
	return append(data, 0)
}

func readOperation(reader *codec.Reader) Operation {
	operation := Operation{Kind: Kind(reader.ReadUint8())}
	fields := operation.Kind.getFields()
	if fields == 0 {
		reader.Failf("operation kind is %d, expected 1 to %d", operation.Kind, Increment)
	}
	if fields&fieldDocumentKey != 0 {
		operation.Collection = readName(reader, "collection", trie.MaxTreeNameBytes)
		operation.Key = reader.ReadPrefixed("document key", trie.MaxKeyBytes)
	}
	if fields&fieldPosition != 0 {
		readPositionFields(reader, &operation)
	}
	if fields&fieldBody != 0 {
		operation.Body = reader.ReadPrefixed("body", trie.MaxPartBytes)
	}
	if fields&fieldRemoved != 0 {
		operation.Removed = reader.ReadPrefixed("removed fields", maxFieldSetBytes)
	}
	if fields&fieldCondition != 0 {
		operation.Condition.Kind = ConditionKind(reader.ReadCount("condition kind", int(IfBodyHash)))
		if operation.Condition.Kind == IfBodyHash {
			reader.ReadInto(operation.Condition.BodyHash[:])
		}
	}
	if fields&fieldOwner != 0 {
		operation.Account = readAccountFields(reader, fields)
	}
	return operation
}

func readAccountFields(reader *codec.Reader, fields operationField) *Account {
	account := &Account{Owner: readName(reader, "owner", MaxOwnerBytes)}
	if fields&fieldKeys != 0 {
		account.Keys = make([]PublicKey, reader.ReadCount("number of keys", MaxKeyCount))
		for index := range account.Keys {
			reader.ReadInto(account.Keys[index][:])
		}
	}
	if fields&fieldRecoveryKey != 0 && reader.ReadCount("recovery key flag", 1) == 1 {
		account.RecoveryKey = new(PublicKey)
		reader.ReadInto(account.RecoveryKey[:])
	}
	if fields&fieldRoles != 0 {
		for range reader.ReadCount("number of roles", MaxRoleCount) {
			account.Roles = append(account.Roles, readName(reader, "role", MaxRoleBytes))
		}
	}
	if fields&fieldSuspended != 0 {
		account.Suspended = reader.ReadCount("suspended flag", 1) == 1
	}
	if fields&fieldWriteLimit != 0 {
		account.WriteLimit = reader.ReadCount("write limit", MaxWriteLimit)
	}
	return account
}

// readName reads a UTF-8 string of 1 to limit bytes.
func readName(reader *codec.Reader, name string, limit int) string {
	data := reader.ReadPrefixed(name, limit)
	if len(data) == 0 || !utf8.Valid(data) {
		reader.Failf("%s is %q, expected a non-empty UTF-8 string", name, data)
	}
	return string(data)
}

// String returns the name of the kind.
func (k Kind) String() string {
	if k.getFields() == 0 {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{
		"put", "import", "delete", "takedown", "check", "create_account", "add_keys", "revoke_keys", "replace_keys",
		"set_recovery_key", "set_roles", "set_suspended", "set_write_limit", "set_schema", "set_membership", "update",
		"delete_account", "set_position", "increment",
	}[k-1]
}
