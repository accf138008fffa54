package state

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// VisitChangedKeys passes the keys that g changes to visit, which must not retain them. It leaves out results
// and pruning. For changes.Tree, it passes the names of the collections of the new records. It must precede the
// commit of g.
func (g *PreparedGroup) VisitChangedKeys(visit func(treeName string, keys [][]byte)) {
	for _, tree := range g.listChangedTrees() {
		visit(tree.treeName, tree.keys)
	}
	var collections []*schema.Collection
	for _, record := range g.records {
		if !slices.Contains(collections, record.Collection) {
			collections = append(collections, record.Collection)
			visit(changes.Tree, [][]byte{[]byte(record.Collection.Name)})
		}
	}
}
