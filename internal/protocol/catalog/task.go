package catalog

import (
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// TaskKind is what a Task does with each item that it scans.
type TaskKind string

const (
	// BuildIndex adds each document to the index Name.
	BuildIndex TaskKind = "build_index"
	// CheckUnique looks for two documents with equal values in the index Name.
	CheckUnique TaskKind = "check_unique"
	// BuildActivitySets adds each document to the activity sets of the index Name.
	BuildActivitySets TaskKind = "build_activity_sets"
	// BuildEmbedded adds each document of its source to the embedded value Name.
	BuildEmbedded TaskKind = "build_embedded"
	// BuildPins makes each document a referrer along all pin paths.
	BuildPins TaskKind = "build_pins"
	// CountStoredBytes adds each document to the stored bytes of its owner.
	CountStoredBytes TaskKind = "count_stored_bytes"
	// TrimEntries removes the parts that follow those of the Active schema from each document's entries.
	TrimEntries TaskKind = "trim_entries"
	// EraseFields removes the values of the dropped fields from each document.
	EraseFields TaskKind = "erase_fields"
	// FinishDeletions deletes each document whose new owner field names a deleted account.
	FinishDeletions TaskKind = "finish_deletions"
	// ClearTree deletes each leaf of the tree Name. Of schema.TombstonesName, it deletes only those of Collection.
	ClearTree TaskKind = "clear_tree"
)

// Task is one scan that a schema change needs.
type Task struct {
	Kind       TaskKind `json:"kind"`
	Collection string   `json:"collection"`
	Name       string   `json:"name,omitempty"`
	// TreeKind is set for ClearTree.
	TreeKind trie.Kind `json:"tree_kind,omitempty"`
}

func (t Task) String() string {
	switch t.Kind {
	case BuildIndex, CheckUnique, BuildActivitySets:
		return fmt.Sprintf("%s %s/%s", t.Kind, t.Collection, t.Name)
	case BuildEmbedded:
		return fmt.Sprintf("%s %s.%s", t.Kind, t.Collection, t.Name)
	case ClearTree:
		return fmt.Sprintf("%s %s", t.Kind, t.Name)
	default:
		return fmt.Sprintf("%s %s", t.Kind, t.Collection)
	}
}

// DescribeTasks returns the String of each task.
func DescribeTasks(tasks []Task) []string {
	descriptions := make([]string, len(tasks))
	for position, task := range tasks {
		descriptions[position] = task.String()
	}
	return descriptions
}

// GetScan returns the tree and the keys that task scans. Except for ClearTree, that is a primary index,
// whose tree has the name of its collection.
func (c *Catalog) GetScan(task Task) (treeName string, keys trie.Range) {
	switch {
	case task.Kind == ClearTree && task.Name == schema.TombstonesName:
		return task.Name, trie.NewPrefixRange(schema.String.AppendComponent(nil, schema.Value(task.Collection)))
	case task.Kind == ClearTree:
		return task.Name, trie.Range{}
	case task.Kind == BuildEmbedded:
		return findEmbedded(findCollection(c.Declared, task.Collection), task.Name).Source.Name, trie.Range{}
	default:
		return task.Collection, trie.Range{}
	}
}

func findEmbedded(collection *schema.Collection, name string) *schema.Embedded {
	return collection.Embedded[slices.IndexFunc(collection.Embedded, func(embedded *schema.Embedded) bool { return embedded.Name == name })]
}

func (s *State) containsTask(matches func(Task) bool) bool {
	return slices.ContainsFunc(s.Running, matches) || slices.ContainsFunc(s.Pending, matches)
}

func (s *State) hasTask(kind TaskKind, collection, name string) bool {
	return s.containsTask(func(task Task) bool { return task == Task{Kind: kind, Collection: collection, Name: name} })
}

// HasNewOwnerField reports whether a FinishDeletions task remains.
func (s *State) HasNewOwnerField() bool {
	return s.containsTask(func(task Task) bool { return task.Kind == FinishDeletions })
}

// IsClearing reports whether a ClearTree task remains for the tree with this name.
func (s *State) IsClearing(treeName string) bool {
	return s.containsTask(func(task Task) bool { return task.Kind == ClearTree && task.Name == treeName })
}

func (s *State) isBuildingEmbedded(values ...*schema.Embedded) bool {
	return slices.ContainsFunc(values, func(embedded *schema.Embedded) bool {
		return embedded != nil && s.hasTask(BuildEmbedded, embedded.Collection.Name, embedded.Name)
	})
}

// isBlocked reports whether another task must finish before task starts.
func (c *Catalog) isBlocked(task Task) bool {
	collection := findCollection(c.Declared, task.Collection)
	switch task.Kind {
	case BuildIndex, CheckUnique:
		index, _ := collection.FindIndex(task.Name)
		return c.IsClearing(index.Tree) || slices.ContainsFunc(index.Columns, func(column schema.Column) bool { return c.isBuildingEmbedded(column.Count) })
	case BuildActivitySets:
		index, _ := collection.FindIndex(task.Name)
		return c.hasTask(BuildIndex, task.Collection, task.Name) || c.IsClearing(index.GetActivityTree())
	case CountStoredBytes:
		return c.IsClearing(collection.GetStoredBytesTree())
	case BuildEmbedded:
		embedded := findEmbedded(collection, task.Name)
		return c.hasTask(TrimEntries, task.Collection, "") || c.IsClearing(embedded.GetCountsTree()) || c.isBuildingEmbedded(collection.Embedded[:embedded.Part-1]...)
	case BuildPins:
		// The parts of the pins follow the embedded values, and copy those of the targets.
		return c.hasTask(TrimEntries, task.Collection, "") || c.hasTask(BuildIndex, task.Collection, collection.PinIndex.Name) || c.isBuildingEmbedded(collection.Embedded...) ||
			slices.ContainsFunc(collection.Pins, func(pin *schema.Pin) bool {
				return c.IsClearing(pin.GetOwnReverseTree()) || c.isBuildingEmbedded(pin.Target.Embedded...)
			})
	default:
		return false
	}
}

// getRank orders the pending tasks: first what a query may be waiting for, and last what only frees space.
func (c *Catalog) getRank(task Task) int {
	isReused := func(tree tree) bool { return tree.name == task.Name }
	if task.Kind == ClearTree && slices.ContainsFunc(listTrees(findCollection(c.Declared, task.Collection)), isReused) {
		return 0
	}
	return slices.Index([]TaskKind{BuildIndex, CheckUnique, FinishDeletions, BuildEmbedded, TrimEntries, BuildPins, BuildActivitySets, CountStoredBytes, EraseFields, ClearTree}, task.Kind)
}

// startScan moves the next tasks from Pending to Running, which is empty. All indexes of a collection share a scan.
func (c *Catalog) startScan() {
	c.IsScanNew = true
	ready := slices.DeleteFunc(slices.Clone(c.Pending), c.isBlocked)
	if len(ready) == 0 {
		return
	}
	first := slices.MinFunc(ready, func(a, b Task) int { return c.getRank(a) - c.getRank(b) })
	isIndexTask := func(task Task) bool { return task.Kind == BuildIndex || task.Kind == CheckUnique }
	c.Running = slices.DeleteFunc(ready, func(task Task) bool {
		return task != first && (!isIndexTask(first) || !isIndexTask(task) || task.Collection != first.Collection)
	})
	c.Pending = slices.DeleteFunc(c.Pending, func(task Task) bool { return slices.Contains(c.Running, task) })
}

func (s *State) addTask(task Task) {
	if !slices.Contains(s.Pending, task) {
		s.Pending = append(s.Pending, task)
	}
}

// tree is a tree that holds data of a collection.
type tree struct {
	name string
	kind trie.Kind
}

// listTrees returns the trees of collection, which may be nil.
func listTrees(collection *schema.Collection) (trees []tree) {
	if collection == nil {
		return nil
	}
	for _, index := range collection.Indexes {
		if trees = append(trees, tree{index.Tree, index.Kind}); index.HasActivitySets {
			trees = append(trees, tree{index.GetActivityTree(), trie.Plain})
		}
	}
	trees = append(trees, tree{collection.GetFrequentTree(), trie.Plain}, tree{collection.GetTiersTree(), trie.Plain})
	if name := collection.GetStoredBytesTree(); name != "" {
		trees = append(trees, tree{name, trie.Plain})
	}
	for _, embedded := range collection.Embedded {
		if embedded.IsCount {
			trees = append(trees, tree{embedded.GetCountsTree(), trie.Plain})
		}
	}
	for _, pin := range collection.Pins {
		if pin.ReverseIndex == nil {
			trees = append(trees, tree{pin.ReverseTree, trie.Plain})
		}
	}
	return trees
}

// continueFrom completes c, whose Declared and State follow from previous. It clears the trees that only
// previous maintains, and starts a scan unless one is running.
func (c *Catalog) continueFrom(previous *Catalog) error {
	if err := c.compileActive(); err != nil {
		return err
	}
	for _, collection := range previous.Active.Collections {
		kept := listTrees(findCollection(c.Active, collection.Name))
		for _, tree := range listTrees(collection) {
			if !slices.Contains(kept, tree) {
				c.addTask(Task{Kind: ClearTree, Collection: collection.Name, Name: tree.name, TreeKind: tree.kind})
			}
		}
	}
	if len(c.Running) == 0 {
		c.startScan()
	}
	return c.compileSchemas()
}

func (c *Catalog) clone() *Catalog {
	next := &Catalog{Declared: c.Declared, State: c.State}
	next.Running = slices.Clone(c.Running)
	next.Pending = slices.Clone(c.Pending)
	next.Violations = slices.Clone(c.Violations)
	next.FailedChecks = slices.Clone(c.FailedChecks)
	return next
}

// FinishScan returns the catalog after the Running tasks have passed their last item. It fails only for a change that
// Change would have refused, and whose next public schema is too large.
func (c *Catalog) FinishScan() (*Catalog, error) {
	next := c.clone()
	next.Running = nil
	return next, next.continueFrom(c)
}

// RebuildPins returns the catalog that removes and then builds the pins of the collections with these names, as after a change of
// their pin_limit. Its Active schema lacks those pins. It skips a collection that has a BuildPins task, so that each one finishes.
func (c *Catalog) RebuildPins(collectionNames []string) (*Catalog, error) {
	next := c.clone()
	for _, name := range collectionNames {
		if !c.hasTask(BuildPins, name, "") {
			next.addTask(Task{Kind: BuildPins, Collection: name})
			next.addTask(Task{Kind: TrimEntries, Collection: name})
		}
	}
	if err := next.continueFrom(c); err != nil {
		return nil, err
	}
	return next, next.checkStateSize()
}
