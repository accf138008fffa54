//go:build !pagestore

package store

import "github.com/proofjoin/proofjoin/internal/store/nodestore"

// The types of the node store.
//
//nolint:revive // The aliased types have the documentation.
type (
	Store       = nodestore.Store
	Snapshot    = nodestore.Snapshot
	Tree        = nodestore.Tree
	Prover      = nodestore.Prover
	Batch       = nodestore.Batch
	BatchTree   = nodestore.BatchTree
	View        = nodestore.View
	Loader      = nodestore.Loader
	TreeLoader  = nodestore.TreeLoader
	Importer    = nodestore.Importer
	ChunkSource = nodestore.ChunkSource
)

// The constructors of the node store.
var (
	Open        = nodestore.Open
	NewLoader   = nodestore.NewLoader
	NewImporter = nodestore.NewImporter
)

// EngineName is the package of the selected engine. As a build tag, it selects the same one.
const EngineName = "nodestore"
