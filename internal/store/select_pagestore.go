//go:build !nodestore

package store

import "github.com/proofjoin/proofjoin/internal/store/pagestore"

// The types of the default engine.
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

// The constructors of the default engine.
var (
	Open        = pagestore.Open
	NewLoader   = pagestore.NewLoader
	NewImporter = pagestore.NewImporter
)

// EngineName is the package of the selected engine. As a build tag, it selects the same one.
const EngineName = "pagestore"
