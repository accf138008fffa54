package schema

// The names of the system collections, which every schema has.
const (
	AccountsName   = "$accounts"
	TombstonesName = "$tombstones"
)

// systemCollectionCount is the Number of the first declared collection.
const systemCollectionCount = 2

// MaxOwnerBytes is the length of the longest account name.
const MaxOwnerBytes = 128

// The Field.Number of each field of the accounts collection.
const (
	AccountOwner = iota
	AccountKeys
	AccountRoles
	AccountRecoveryKey
	AccountSuspended
	AccountWriteLimit
	AccountDeletion
)

// The Field.Number of each field of the tombstones collection.
const (
	TombstoneSource = iota
	TombstoneKeyHash
	TombstoneTakedown
)

// The lengths of an Ed25519 public key and of a SHA-256 hash in hexadecimal.
const (
	publicKeyHexBytes = 64
	hashHexBytes      = 64
)

// defineTombstones declares the record of a primary key that cannot be used again: the name of its
// collection and the hash of the key.
func defineTombstones() CollectionDefinition {
	return CollectionDefinition{
		Name:       TombstonesName,
		PrimaryKey: []string{"source", "key_hash"},
		Fields: []FieldDefinition{
			TombstoneSource:   {Name: "source", Type: "string", MinBytes: 1, MaxBytes: maxNameBytes},
			TombstoneKeyHash:  {Name: "key_hash", Type: "string", MinBytes: hashHexBytes, MaxBytes: hashHexBytes},
			TombstoneTakedown: {Name: "takedown", Type: "bool", Optional: true},
		},
	}
}

func defineAccounts() CollectionDefinition {
	return CollectionDefinition{
		Name:       AccountsName,
		PrimaryKey: []string{"owner"},
		Fields: []FieldDefinition{
			AccountOwner:       {Name: "owner", Type: "string", MinBytes: 1, MaxBytes: MaxOwnerBytes},
			AccountKeys:        {Name: "keys", Type: "string_array", MinBytes: publicKeyHexBytes, MaxBytes: publicKeyHexBytes, MaxItems: 16},
			AccountRoles:       {Name: "roles", Type: "string_array", Optional: true, MinBytes: 1, MaxBytes: maxNameBytes, MaxItems: 16},
			AccountRecoveryKey: {Name: "recovery_key", Type: "string", Optional: true, MinBytes: publicKeyHexBytes, MaxBytes: publicKeyHexBytes},
			AccountSuspended:   {Name: "suspended", Type: "bool", Optional: true},
			AccountWriteLimit:  {Name: "write_limit", Type: "int", Optional: true, Min: new(int64)},
			AccountDeletion:    {Name: "deletion", Type: "string", Optional: true, MinBytes: 1, MaxBytes: 16},
		},
	}
}
