package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A collection without an index by owner must be scanned whole, so all deleted accounts share the passes of one
// ownerScanJob. Its name is a hash of the collections that their accountJobs skipped, which a schema change can alter.

// deletionsTree maps the name of an ownerScanJob and the primary key of an account that awaits it to the height since when it does.
const deletionsTree = "$deletions"

// ownerScan is the state of an ownerScanJob.
type ownerScan struct {
	Collections []string `json:"collections"`
	// StartHeight is that of the first step of the pass, or 0 before it.
	StartHeight uint64 `json:"start_height"`
	// Position is an index in Collections. After them, the pass scans deletionsTree.
	Position int    `json:"position"`
	NextKey  []byte `json:"next_key"`
}

func (e *execution) encodeOwnerScan(scan ownerScan) []byte {
	data, err := json.Marshal(scan)
	e.recordError(err)
	return data
}

func getDeletionKey(jobName []byte, owner string) []byte {
	return write.AppendAccountKey(bytes.Clone(jobName), owner)
}

// queueOwnerScan makes owner await a pass over the collections with these names.
func (e *execution) queueOwnerScan(owner string, collectionNames []string) {
	hash := sha256.Sum256([]byte(strings.Join(collectionNames, ",")))
	jobName := hash[:]
	e.writeLeaf(deletionsTree, getDeletionKey(jobName, owner), schema.AppendCount(nil, e.height))
	if e.readLeaf(JobsTree, getJobKey(ownerScanJob, jobName)) == nil {
		e.setJob(ownerScanJob, jobName, e.encodeOwnerScan(ownerScan{Collections: collectionNames}))
	}
}

func (e *execution) continueOwnerScanJob(j *job) {
	var scan ownerScan
	if err := json.Unmarshal(j.state, &scan); err != nil {
		e.recordError(fmt.Errorf("the state of an owner scan: %w", err))
		return
	}
	accountKeys := trie.NewPrefixRange(j.name)
	if scan.StartHeight == 0 {
		if scan.StartHeight = e.height; !e.hasKeyIn(deletionsTree, accountKeys) {
			j.state = nil
			return
		}
	}
	for ; scan.Position < len(scan.Collections); scan.Position++ {
		if scan.NextKey = e.scanOwners(j, e.collectionsByName[scan.Collections[scan.Position]], scan.NextKey); scan.NextKey != nil {
			j.state = e.encodeOwnerScan(scan)
			return
		}
	}
	if e.catalog.HasNewOwnerField() {
		j.state = e.encodeOwnerScan(scan)
		return
	}
	if scan.NextKey != nil {
		accountKeys.Start = scan.NextKey
	}
	scan.NextKey = e.scanItems(j, deletionsTree, accountKeys, func(key []byte, value trie.Value) {
		// The accountJobs of a block precede this step.
		if schema.DecodeCount(value.GetPart(0).Data) <= scan.StartHeight {
			e.writeLeaf(deletionsTree, bytes.Clone(key), nil)
			e.finishAccountDeletion(string(schema.String.DecodeComponent(key[len(j.name):])))
		}
	})
	if scan.NextKey == nil {
		scan = ownerScan{Collections: scan.Collections}
	}
	j.state = e.encodeOwnerScan(scan)
}

// scanOwners deletes the documents of c, from startKey on, whose owners await j. It returns the key at which to
// continue, or nil. c is nil if it was dropped.
func (e *execution) scanOwners(j *job, c *collection, startKey []byte) (nextKey []byte) {
	if c == nil || c.OwnerField == nil {
		return nil
	}
	var documents []*document
	nextKey = e.scanItems(j, c.Primary().Tree, trie.Range{Start: startKey}, func(key []byte, value trie.Value) {
		owner := c.ReadValue(c.OwnerField, key, value.GetPart(schema.BodyPart).Data)
		if len(owner) <= write.MaxOwnerBytes && e.readLeaf(deletionsTree, getDeletionKey(j.name, string(owner))) != nil {
			if documents = append(documents, e.requireDocument(c, key)); e.defersDeletion {
				// Only a later pass can finish this account.
				e.writeLeaf(deletionsTree, getDeletionKey(j.name, string(owner)), schema.AppendCount(nil, e.height+1))
			}
		}
	})
	e.deleteDocuments(documents)
	return nextKey
}
