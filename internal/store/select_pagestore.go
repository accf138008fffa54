//go:build pagestore

package store

import "github.com/proofjoin/proofjoin/internal/store/pagestore"

// The build tag pagestore selects the engine of the releases bbfbd88 and 57db603. It is off because it writes several times the bytes.
// Turn it on only to compare the engines: it cannot open a directory of the node store. See journal/node-store.md.

// The types of the page store.
//
//nolint:revive // The aliased types have the documentation.
type (
	Store      = pagestore.Store
	Snapshot   = pagestore.Snapshot
	Tree       = pagestore.Tree
	Prover     = pagestore.Prover
	Batch      = pagestore.Batch
	BatchTree  = pagestore.BatchTree
	View       = pagestore.View
	Loader     = pagestore.Loader
	TreeLoader = pagestore.TreeLoader
	Importer   = pagestore.Importer
)

// The constructors of the page store.
var (
	Open        = pagestore.Open
	NewLoader   = pagestore.NewLoader
	NewImporter = pagestore.NewImporter
)

// EngineName is the package of the selected engine. As a build tag, it selects the same one.
const EngineName = "pagestore"
