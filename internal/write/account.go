package write

import (
	"slices"
	"time"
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
	// RoleModerator may take documents down, and suspend or limit accounts without roles.
	RoleModerator = "moderator"
)

// Limits of an account.
const (
	MaxOwnerBytes = 128
	MaxKeyCount   = 16
	MaxRoleCount  = 16
	MaxRoleBytes  = 64
)

// WriteLimitWindow is the period of Account.WriteLimit. Windows start at its multiples in block time.
const WriteLimitWindow = time.Minute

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
}

// NewAdminAccount returns the account that a new cluster starts with.
func NewAdminAccount(key PublicKey) *Account {
	return &Account{Owner: AdminAccount, Keys: []PublicKey{key}, Roles: []string{RoleAdmin}}
}

// HasRole reports whether a has role or RoleAdmin.
func (a *Account) HasRole(role string) bool {
	return slices.Contains(a.Roles, role) || slices.Contains(a.Roles, RoleAdmin)
}
