//go:build nodestore

package store

import "github.com/proofjoin/proofjoin/internal/store/nodestore"

// The build tag nodestore selects the node store. It commits with less CPU time and, with data larger than memory, reads and
// writes less. It is off because it is new, and lacks the pruned fragments that a small cache needs. Turn it on to measure or to
// develop it, on data that can be replaced: the page store cannot open its directories. See journal/node-store.md.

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
