package write

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// AdminAccount is the owner of the account that a new cluster starts with.
const AdminAccount = "admin"

// The roles that the state machine knows. A schema may name others.
const (
	// RoleAdmin may do everything that another role or an owner may do. Only it may import, grant
	// roles, and change the schema or the membership.
	RoleAdmin = "admin"
	// RoleRegistrar may create accounts without roles.
	RoleRegistrar = "registrar"
	// RoleModerator may suspend or limit accounts without roles.
	RoleModerator = "moderator"
)

// Limits of an account.
const (
	MaxOwnerBytes = schema.MaxOwnerBytes
	MaxKeyCount   = 16
	MaxRoleCount  = 16
	MaxRoleBytes  = 64
	MaxWriteLimit = math.MaxInt32
)

// WriteLimitWindow is the period of Account.WriteLimit. Windows start at its multiples in block time.
const WriteLimitWindow = time.Minute

// The values of Account.Deletion.
const (
	// DeletionRunning means that the account may still own documents.
	DeletionRunning = "running"
	// DeletionDone means that it owns none.
	DeletionDone = "done"
)

// Account maps an owner to its keys and rights. It is a document of the collection $accounts.
type Account struct {
	Owner string `json:"owner"`
	// Keys may sign the account's writes.
	Keys []PublicKey `json:"keys"`
	// RecoveryKey, if not nil, may sign only ReplaceKeys and SetRecoveryKey for this account.
	RecoveryKey *PublicKey `json:"recovery_key,omitempty"`
	Roles       []string   `json:"roles,omitempty"`
	// Suspended rejects every write of the account.
	Suspended bool `json:"suspended,omitempty"`
	// WriteLimit is the number of operations accepted in each WriteLimitWindow, or 0 for no limit.
	WriteLimit int `json:"write_limit,omitempty"`
	// Deletion is empty unless the account is deleted, which leaves only Owner. Only DeleteAccount and Import set it.
	Deletion string `json:"deletion,omitempty"`
}

// NewAdminAccount returns the account that a new cluster starts with.
func NewAdminAccount(key PublicKey) *Account {
	return &Account{Owner: AdminAccount, Keys: []PublicKey{key}, Roles: []string{RoleAdmin}}
}

// Validate checks that a has at least one key, that its keys and roles are valid and distinct, and
// that it is within the limits. A deleted account must have none of those.
func (a *Account) Validate() error { return a.ValidateWith(PublicKey.Validate) }

// ValidateWith is Validate with validateKey in place of PublicKey.Validate, whose results it may cache.
func (a *Account) ValidateWith(validateKey func(PublicKey) error) error {
	if a.Deletion != "" {
		return a.validateDeleted()
	}
	if len(a.Keys) == 0 || len(a.Keys) > MaxKeyCount {
		return fmt.Errorf("account %q has %d keys, expected 1 to %d", a.Owner, len(a.Keys), MaxKeyCount)
	}
	if a.WriteLimit < 0 || a.WriteLimit > MaxWriteLimit {
		return fmt.Errorf("account %q has write limit %d, expected 0 to %d", a.Owner, a.WriteLimit, MaxWriteLimit)
	}
	keys := a.Keys
	if a.RecoveryKey != nil {
		keys = append(slices.Clip(keys), *a.RecoveryKey)
	}
	for index, key := range keys {
		if slices.Contains(keys[:index], key) {
			return fmt.Errorf("account %q has public key %s twice", a.Owner, key)
		}
		if err := validateKey(key); err != nil {
			return fmt.Errorf("account %q: %w", a.Owner, err)
		}
	}
	for index, role := range a.Roles {
		if slices.Contains(a.Roles[:index], role) {
			return fmt.Errorf("account %q has role %q twice", a.Owner, role)
		}
		if err := schema.CheckName(role); err != nil {
			return fmt.Errorf("account %q: role: %w", a.Owner, err)
		}
	}
	return nil
}

func (a *Account) validateDeleted() error {
	if a.Deletion != DeletionRunning && a.Deletion != DeletionDone {
		return fmt.Errorf("account %q has deletion %q, expected %q or %q", a.Owner, a.Deletion, DeletionRunning, DeletionDone)
	}
	if len(a.Keys) > 0 || a.RecoveryKey != nil || len(a.Roles) > 0 || a.Suspended || a.WriteLimit != 0 {
		return fmt.Errorf("account %q is deleted, expected it to have no key, role, suspension or write limit", a.Owner)
	}
	return nil
}

// AppendAccountKey appends the primary key of the account of owner.
func AppendAccountKey(destination []byte, owner string) []byte {
	return schema.String.AppendComponent(destination, schema.Value(owner))
}

// Encode returns the document of a, which is the same in every schema. It does not validate a.
func (a *Account) Encode(anySchema *schema.Schema) schema.Document {
	values := [schema.AccountDeletion + 1]schema.Value{schema.AccountKeys: {}}
	for _, key := range a.Keys {
		values[schema.AccountKeys] = codec.AppendPrefixed(values[schema.AccountKeys], key.String())
	}
	for _, role := range a.Roles {
		values[schema.AccountRoles] = codec.AppendPrefixed(values[schema.AccountRoles], role)
	}
	if a.RecoveryKey != nil {
		values[schema.AccountRecoveryKey] = hex.AppendEncode(nil, a.RecoveryKey[:])
	}
	if a.Suspended {
		values[schema.AccountSuspended] = schema.Value{1}
	}
	if a.WriteLimit != 0 {
		values[schema.AccountWriteLimit] = schema.AppendInt(nil, int64(a.WriteLimit))
	}
	if a.Deletion != "" {
		values[schema.AccountDeletion] = schema.Value(a.Deletion)
	}
	return schema.Document{
		Collection: schema.AccountsName, Key: AppendAccountKey(nil, a.Owner), Body: anySchema.Accounts.AppendBody(nil, values[:]),
	}
}

// DecodeAccount returns the account in a document of the collection $accounts. It does not validate it.
func DecodeAccount(anySchema *schema.Schema, key, body []byte) (*Account, error) {
	values, err := anySchema.Accounts.Split(nil, key, body)
	if err != nil {
		return nil, err
	}
	account := &Account{
		Owner:      string(values[schema.AccountOwner]),
		Suspended:  values[schema.AccountSuspended].Bool(),
		WriteLimit: int(min(values[schema.AccountWriteLimit].Int(), MaxWriteLimit)),
		Deletion:   string(values[schema.AccountDeletion]),
	}
	for text := range values[schema.AccountKeys].Elements() {
		var key PublicKey
		if err := key.UnmarshalText(text); err != nil {
			return nil, fmt.Errorf("account %q: %w", account.Owner, err)
		}
		account.Keys = append(account.Keys, key)
	}
	for role := range values[schema.AccountRoles].Elements() {
		account.Roles = append(account.Roles, string(role))
	}
	if text := values[schema.AccountRecoveryKey]; text != nil {
		account.RecoveryKey = new(PublicKey)
		if err := account.RecoveryKey.UnmarshalText(text); err != nil {
			return nil, fmt.Errorf("account %q: recovery key: %w", account.Owner, err)
		}
	}
	return account, nil
}

// HasSigningKey reports whether key is among the Keys of the stored account with body. Unlike DecodeAccount, it allocates nothing.
func HasSigningKey(anySchema *schema.Schema, body []byte, key *PublicKey) bool {
	for text := range anySchema.Accounts.Fields[schema.AccountKeys].ReadBodyValue(body).Elements() {
		if key.matchesText(text) {
			return true
		}
	}
	return false
}

// HasRecoveryKey is HasSigningKey for the RecoveryKey.
func HasRecoveryKey(anySchema *schema.Schema, body []byte, key *PublicKey) bool {
	return key.matchesText(anySchema.Accounts.Fields[schema.AccountRecoveryKey].ReadBodyValue(body))
}
