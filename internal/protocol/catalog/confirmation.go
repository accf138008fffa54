package catalog

import (
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// checkConfirmations fails if next erases data without an entry in drops that is specific to current.
// The entries that alignDefinition requires are only names, which an outdated file can also have.
func checkConfirmations(current, next *Catalog, drops dropList) error {
	for _, declared := range next.Declared.Collections {
		previous := findCollection(current.Declared, declared.Name)
		if previous == nil {
			continue
		}
		for _, field := range previous.VisibleFields {
			entry := fmt.Sprintf("%s.%s#%d", declared.Name, field.Name, field.Number)
			if declared.Fields[field.Number].IsDropped && mayReuseName(previous, field) && !slices.Contains(drops, entry) {
				return fmt.Errorf(`%w: collection %q has reused a field name, so the file may mean an earlier field %q; to erase the current one, also list %q in "drop"`,
					schema.ErrInvalidSchema, declared.Name, field.Name, entry)
			}
		}
		entry := declared.Name + "@"
		if previous.OwnerField != nil {
			entry += previous.OwnerField.Name
		}
		if declared.OwnerField != nil && !haveSameOwnerField(previous, declared) && !slices.Contains(drops, entry) {
			return fmt.Errorf(`%w: collection %q: the new owner_field deletes each document whose %q is a deleted account; to replace the current ownership, list %q in "drop"`,
				schema.ErrInvalidSchema, declared.Name, declared.OwnerField.Name, entry)
		}
	}
	return nil
}

// mayReuseName reports whether field follows a placeholder of its type that has given its name to a later field.
func mayReuseName(collection *schema.Collection, field *schema.Field) bool {
	return slices.ContainsFunc(collection.Fields[:field.Number], func(earlier *schema.Field) bool {
		return earlier.Name == schema.GetDropMarker(earlier.Number) && earlier.Type == field.Type
	})
}
