package engine

// ChangedKeys has the keys of one tree that a commit will change.
type ChangedKeys struct {
	TreeName string
	Keys     [][]byte
	// IsDeleted reports whether the commit deletes Keys[index].
	IsDeleted func(index int) bool
}
