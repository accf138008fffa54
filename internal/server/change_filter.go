package server

import (
	"cmp"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/state"
)

// checkCollectionNames refuses a change request with a name that no collection has ever had. Its pages would be empty, and their
// positions would pass the changes that the reader meant. A client cannot tell such a name from that of a dropped collection.
func (e *exchange) checkCollectionNames(root *replica.Root, names []string) error {
	for _, name := range names {
		_, unknown := root.Schema.FindCollection(name)
		if unknown == nil {
			continue
		}
		e.tierReader.Reset(root.Snapshot)
		e.tierReader.MaxLoadBytes, e.tierReader.BeforeWait = e.prover.MaxLoadBytes, e.prover.BeforeWait
		wasDropped, err := state.HasDroppedCollection(&e.tierReader, root.Catalog, name)
		if e.tierReader.Reset(nil); !wasDropped {
			return cmp.Or[error](err, api.Refusef(api.BadRequest, "%v", unknown))
		}
	}
	return nil
}
