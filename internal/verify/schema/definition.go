package schema

// Definition is the JSON form of a schema. docs/spec/schema.md defines each key.
type Definition struct {
	// Revision names the schema of a cluster that this one was edited from. Parse moves it to Schema.Revision.
	Revision     string                 `json:"revision,omitempty"`
	Version      int                    `json:"version"`
	Collections  []CollectionDefinition `json:"collections"`
	ChangeStream ChangeStreamDefinition `json:"change_stream,omitzero"`
	// Drop names what a schema change may remove: "collection", "collection.field" or "collection/index". It is not stored.
	Drop []string `json:"drop,omitempty"`
}

// CollectionDefinition declares a collection.
type CollectionDefinition struct {
	Name       string            `json:"name"`
	Fields     []FieldDefinition `json:"fields"`
	PrimaryKey []string          `json:"primary_key"`
	// Countable makes the primary index a Counted tree.
	Countable bool `json:"countable,omitempty"`
	// Tombstones means that the primary key of a deleted document is never used again.
	Tombstones bool                 `json:"tombstones,omitempty"`
	Write      WriteDefinition      `json:"write,omitzero"`
	Indexes    []IndexDefinition    `json:"indexes,omitempty"`
	Embedded   []EmbeddedDefinition `json:"embedded,omitempty"`
	Pins       *PinsDefinition      `json:"pins,omitempty"`
}

// FieldDefinition declares a field.
type FieldDefinition struct {
	Name     string `json:"name"`
	Type     string `json:"type"`
	Optional bool   `json:"optional,omitempty"`
	// MinBytes and MaxBytes limit a string, each element of a string array, or a JSON text.
	MinBytes int `json:"min_bytes,omitempty"`
	MaxBytes int `json:"max_bytes,omitempty"`
	MaxItems int `json:"max_items,omitempty"`
	// Min and Max limit an int.
	Min *int64 `json:"min,omitempty"`
	Max *int64 `json:"max,omitempty"`
	// BlockTime means that a live write gets the timestamp of its block in this field.
	BlockTime bool `json:"block_time,omitempty"`
	// PeriodSeconds means that each write sets this field to the block time field, rounded down to a multiple of it.
	PeriodSeconds int `json:"period_seconds,omitempty"`
	// References names the collection whose primary key this field holds.
	References string `json:"references,omitempty"`
	// Dropped is set by the cluster on the placeholder of a dropped field.
	Dropped bool `json:"dropped,omitempty"`
}

// WriteDefinition declares who may write a collection, in addition to the admin role.
type WriteDefinition struct {
	// OwnerField names the field that holds the account that may put and delete the document.
	OwnerField string `json:"owner_field,omitempty"`
	// Roles may put and delete any document.
	Roles []string `json:"roles,omitempty"`
	// TakedownRoles may delete any document, permanently.
	TakedownRoles []string `json:"takedown_roles,omitempty"`
	// DeleterFields are paths to further accounts that may delete the document.
	DeleterFields []string         `json:"deleter_fields,omitempty"`
	Rules         []RuleDefinition `json:"rules,omitempty"`
	Quota         QuotaDefinition  `json:"quota,omitzero"`
}

// IndexDefinition declares a secondary index.
type IndexDefinition struct {
	Name string `json:"name"`
	// Fields names fields and embedded counts.
	Fields []string `json:"fields"`
	// Unique means that no two documents have equal values in Fields.
	Unique bool `json:"unique,omitempty"`
	// Sparse omits each document in which one of Fields is absent.
	Sparse    bool `json:"sparse,omitempty"`
	Countable bool `json:"countable,omitempty"`
	// Sum names an int field whose sum over a range can be proven. It implies Countable.
	Sum string `json:"sum,omitempty"`
	// ActivitySets keeps, for each second, which values of the fields before the last have an entry. It shortens the proof of a merge.
	// A timeline of 500 follows takes 36 KB in place of 249. It is off because each write maintains the sets, and a proof in a small index
	// can grow. Turn it on for an index that timelines of hundreds of follows merge. See journal/activity-sets.md.
	ActivitySets bool `json:"activity_sets,omitempty"`
	// ExpireAfterSeconds makes the cluster delete each document once the block time is this long after its value of the one field.
	ExpireAfterSeconds *int64 `json:"expire_after_seconds,omitempty"`
	// Backfill is set by the cluster: "running" while the index lacks older documents.
	Backfill string `json:"backfill,omitempty"`
}

// EmbeddedDefinition declares an embedded value. Exactly one of Count and Record names a collection.
type EmbeddedDefinition struct {
	Name string `json:"name"`
	// Count embeds the number of that collection's documents whose field By refers to the document.
	Count string `json:"count,omitempty"`
	By    string `json:"by,omitempty"`
	// Record embeds that collection's document whose primary key refers to the document.
	Record string `json:"record,omitempty"`
}

// PinsDefinition declares the pins of a collection.
type PinsDefinition struct {
	// OrderBy names the field that, with the primary key, defines the newest referrers.
	OrderBy string `json:"order_by"`
	// Indexes names the indexes whose entries carry the pins. PrimaryIndexName is the primary index.
	Indexes []string        `json:"indexes"`
	Paths   []PinDefinition `json:"paths"`
}

// PinDefinition declares one pin path.
type PinDefinition struct {
	// Path is a reference field, or a declared path, a dot and a reference field of its target.
	Path     string `json:"path"`
	PinLimit int    `json:"pin_limit"`
}
