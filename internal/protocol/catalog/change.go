package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// maxStateBytes leaves room in a part for the tasks and violations that a running change adds.
const maxStateBytes = trie.MaxPartBytes / 2

// Change returns the catalog in which proposed is declared. What both schemas have in common is retained,
// finished or not, so a change may amend or revert one that is running. Revise adds the check of the revision.
func (c *Catalog) Change(proposed *schema.Schema) (*Catalog, error) {
	return c.planCheckedChange(proposed, State{RevisionHeight: c.RevisionHeight, FailedChecks: c.listRetainedFailures(proposed)})
}

// planCheckedChange is planChange with the checks that rules version 3 introduced.
func (c *Catalog) planCheckedChange(proposed *schema.Schema, initial State) (*Catalog, error) {
	if err := checkDropMarkers(c, proposed); err != nil {
		return nil, err
	}
	next, err := c.planChange(proposed, initial, true)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkLargestSchema(next.Declared, clearPrivateKeys), checkUniquenessContinues(c, next), checkOwnerIndexRemains(c, next),
		checkFieldNamesRemain(c, next)); err != nil {
		return nil, err
	}
	return next, nil
}

// planChange returns the catalog that has the schema proposed, and initial with the tasks and the dropped collections added.
func (c *Catalog) planChange(proposed *schema.Schema, initial State, finishesDeletions bool) (*Catalog, error) {
	definition, err := c.alignDefinition(proposed)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", schema.ErrInvalidSchema, err)
	}
	next := &Catalog{State: initial}
	next.DroppedCollections = slices.Clone(c.DroppedCollections)
	if next.Declared, err = schema.Compile(definition); err != nil {
		return nil, err
	}
	if err := checkLargestSchema(next.Declared, func(*schema.Definition) {}); err != nil {
		return nil, err
	}
	p := planner{c, next}
	p.planCleanup()
	for _, collection := range next.Declared.Collections {
		active := findCollection(c.Active, collection.Name)
		if p.planCollection(active, collection); finishesDeletions && active != nil && collection.OwnerField != nil {
			p.planBuild(Task{Kind: FinishDeletions, Collection: collection.Name}, haveSameOwnerField(active, collection))
		}
	}
	p.skipEmptyScans()
	if err := next.continueFrom(c); err != nil {
		return nil, err
	}
	if err := next.checkStateSize(); err != nil {
		return nil, err
	}
	return next, nil
}

func (c *Catalog) checkStateSize() error {
	if len(c.encodedState) > maxStateBytes {
		return fmt.Errorf("%w: the schema and the tasks of its change have %d bytes, expected at most %d", schema.ErrInvalidSchema, len(c.encodedState), maxStateBytes)
	}
	return nil
}

// planner lists the tasks of next, whose Declared schema is aligned with the Active one of current.
type planner struct{ current, next *Catalog }

// keepTask gives task the status that it has in the current catalog: running, pending or finished.
func (p planner) keepTask(task Task) {
	// ClearTree has no cursor, so it loses nothing by yielding to a more urgent task.
	if slices.Contains(p.current.Running, task) && task.Kind != ClearTree {
		p.next.Running = append(p.next.Running, task)
	} else if slices.Contains(p.current.Running, task) || slices.Contains(p.current.Pending, task) {
		p.next.addTask(task)
	}
}

// planBuild keeps task if the data that it builds is retained, and otherwise starts it anew.
func (p planner) planBuild(task Task, isRetained bool) {
	if isRetained {
		p.keepTask(task)
	} else {
		p.next.addTask(task)
	}
}

// planCleanup keeps the cleanup that earlier changes need, and records the dropped collections.
func (p planner) planCleanup() {
	for _, task := range p.current.ListTasks() {
		isRewrite := task.Kind == TrimEntries || task.Kind == EraseFields
		if isRewrite && slices.Contains(p.current.Running, task) && slices.Contains(p.next.Running, task) {
			// The task is both running and pending, because a later change needs it from the start.
			p.next.addTask(task)
		} else if task.Kind == ClearTree || isRewrite && findCollection(p.next.Declared, task.Collection) != nil {
			p.keepTask(task)
		}
	}
	for _, collection := range p.current.Active.Collections {
		if findCollection(p.next.Declared, collection.Name) == nil {
			p.next.DroppedCollections = append(p.next.DroppedCollections, collection.Name)
			p.next.addTask(Task{Kind: ClearTree, Collection: collection.Name, Name: schema.TombstonesName})
		}
	}
}

// planCollection lists the tasks that turn active, which is nil for a new collection, into declared.
func (p planner) planCollection(active, declared *schema.Collection) {
	if active == nil {
		active = &schema.Collection{DroppedFields: declared.DroppedFields}
	}
	newTask := func(kind TaskKind, name string) Task { return Task{Kind: kind, Collection: declared.Name, Name: name} }
	retainedCount := countRetainedEmbedded(active, declared)
	for position, embedded := range declared.Embedded {
		p.planBuild(newTask(BuildEmbedded, embedded.Name), position < retainedCount)
	}
	for _, index := range declared.Indexes[1:] {
		stored, _ := active.FindIndex(index.Name)
		isRetained := stored != nil && haveSameKeys(stored, index)
		if stored != nil && !isRetained {
			p.next.addTask(Task{Kind: ClearTree, Collection: declared.Name, Name: stored.Tree, TreeKind: stored.Kind})
		}
		if p.planBuild(newTask(BuildIndex, index.Name), isRetained); index.Unique {
			p.planBuild(newTask(CheckUnique, index.Name), isRetained && stored.Unique)
		}
		if index.HasActivitySets {
			p.planBuild(newTask(BuildActivitySets, index.Name), isRetained && stored.HasActivitySets)
		}
	}
	if treeName := declared.GetStoredBytesTree(); treeName != "" {
		p.planBuild(newTask(CountStoredBytes, ""), treeName == active.GetStoredBytesTree())
	}
	arePinsRetained := p.arePinsRetained(active, declared)
	if len(declared.Pins) > 0 {
		p.planBuild(newTask(BuildPins, ""), arePinsRetained)
	}
	if retainedCount < len(active.Embedded) || len(active.Pins) > 0 && !arePinsRetained {
		p.next.addTask(newTask(TrimEntries, ""))
	}
	if len(declared.DroppedFields) > len(active.DroppedFields) {
		p.next.addTask(newTask(EraseFields, ""))
	}
}

// skipEmptyScans finishes the tasks that would scan a collection that this change adds.
func (p planner) skipEmptyScans() {
	isEmpty := func(task Task) bool {
		treeName, _ := p.next.GetScan(task)
		return task.Kind != ClearTree && findCollection(p.current.Active, treeName) == nil && !p.next.isBlocked(task)
	}
	for {
		position := slices.IndexFunc(p.next.Pending, isEmpty)
		if position < 0 {
			return
		}
		p.next.Pending = slices.Delete(p.next.Pending, position, position+1)
	}
}

// countRetainedEmbedded returns the number of leading embedded values that two versions of a collection share.
func countRetainedEmbedded(active, declared *schema.Collection) int {
	for position, embedded := range declared.Embedded {
		if position == len(active.Embedded) {
			return position
		}
		stored := active.Embedded[position]
		if stored.Name != embedded.Name || stored.IsCount != embedded.IsCount || stored.Source.Name != embedded.Source.Name || stored.By.Number != embedded.By.Number {
			return position
		}
	}
	return len(declared.Embedded)
}

// haveSameOwnerField requires that declared has an owner field.
func haveSameOwnerField(active, declared *schema.Collection) bool {
	return active.OwnerField != nil && active.OwnerField.Number == declared.OwnerField.Number
}

func haveSameEmbedded(active, declared *schema.Collection) bool {
	return len(active.Embedded) == len(declared.Embedded) && countRetainedEmbedded(active, declared) == len(declared.Embedded)
}

// haveSameKeys reports whether the tree of stored holds the keys of declared.
func haveSameKeys(stored, declared *schema.Index) bool {
	retainedCount := countRetainedEmbedded(stored.Collection, declared.Collection)
	return stored.Kind == declared.Kind && stored.DeclaredCount == declared.DeclaredCount && slices.EqualFunc(stored.Columns, declared.Columns, func(a, b schema.Column) bool {
		if a.Count != nil && b.Count != nil {
			return a.Count.Part == b.Count.Part && b.Count.Part <= retainedCount
		}
		return a.Field.Number == b.Field.Number && a.Nullable == b.Nullable
	})
}

// arePinsRetained reports whether the stored pin parts and reverse keys of active are those of declared.
func (p planner) arePinsRetained(active, declared *schema.Collection) bool {
	if len(active.Pins) == 0 || len(active.Pins) != len(declared.Pins) || active.PinOrder.Number != declared.PinOrder.Number || !haveSameEmbedded(active, declared) ||
		active.PinIndex.Name != declared.PinIndex.Name || !haveSameKeys(active.PinIndex, declared.PinIndex) {
		return false
	}
	for _, index := range declared.Indexes {
		if stored, _ := active.FindIndex(index.Name); stored != nil && haveSameKeys(stored, index) && stored.CarriesPins != index.CarriesPins {
			return false
		}
	}
	return slices.EqualFunc(active.Pins, declared.Pins, func(stored, pin *schema.Pin) bool {
		if stored.ReverseIndex != nil {
			if index, _ := declared.FindIndex(stored.ReverseIndex.Name); index == nil || !haveSameKeys(stored.ReverseIndex, index) {
				return false
			}
		}
		return stored.Path == pin.Path && stored.Limit == pin.Limit && stored.Target.Name == pin.Target.Name && haveSameEmbedded(stored.Target, pin.Target)
	})
}
