//go:build nodestore

package store

import "github.com/proofjoin/proofjoin/internal/store/nodestore"

// The build tag nodestore selects the node store. With data larger than memory, it writes about a quarter of the bytes. It is
// off because it caches whole leaves: it reads up to a sixth more, saves no CPU time, and with a cache below 1 GB takes a third fewer
// writes under overload. Turn it on to measure or to develop it, on data that can be replaced: it migrates a directory, and the
// page store cannot open that again. See journal/node-store.md.

// The types of the node store.
//
//nolint:revive // The aliased types have the documentation.
type (
	Store      = nodestore.Store
	Snapshot   = nodestore.Snapshot
	Tree       = nodestore.Tree
	Prover     = nodestore.Prover
	Batch      = nodestore.Batch
	BatchTree  = nodestore.BatchTree
	View       = nodestore.View
	Loader     = nodestore.Loader
	TreeLoader = nodestore.TreeLoader
	Importer   = nodestore.Importer
)

// The constructors of the node store.
var (
	Open        = nodestore.Open
	NewLoader   = nodestore.NewLoader
	NewImporter = nodestore.NewImporter
)

// EngineName is the package of the selected engine. As a build tag, it selects the same one.
const EngineName = "nodestore"
