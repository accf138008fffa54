package state

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// eraseViolationKeys erases the keys of each violation that names an absent document, so that the catalog
// keeps no key after a takedown or an account deletion, whether or not an ordinary delete preceded that.
func (e *execution) eraseViolationKeys(previousRules RulesVersion) {
	for index, violation := range e.nextCatalog.Violations {
		isAbsent := func(key []byte) bool {
			return e.loadDocument(e.collectionsByName[violation.Collection], key).current.body == nil
		}
		if violation.AreKeysErased() || !slices.ContainsFunc(violation.PrimaryKeys[:], isAbsent) {
			continue
		}
		e.advanceCatalog(e.nextCatalog.EraseViolationKeys(index))
		if previousRules < RulesVersion3 {
			e.recordClearedTree(schema.Tree) // The purge for the document's removal may have finished.
		}
	}
}
