package proofjoin_test

import (
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
)

const cityField, bioField = `,{"name":"city","type":"string","optional":true}`, `,{"name":"bio","type":"string","optional":true}`

// openBeforeRestore returns a session whose cached schema has city before bio. The cluster's has bio before city.
func openBeforeRestore(t *testing.T, cluster *fakeCluster) *proofjoin.Session {
	cluster.apply(declareNotes("", cityField+bioField))
	session := cluster.openSession(proofjoin.Options{})
	_, err := session.Write(t.Context(), cluster.admin, proofjoin.Put("notes", proofjoin.Fields{"id": "a", "city": "Oslo"}))
	requireSuccess(t, err)
	cluster.restoreGenesis()
	cluster.produceBlock()
	cluster.apply(declareNotes("", bioField+cityField))
	cluster.apply(proofjoin.Put("notes", proofjoin.Fields{"id": "a", "bio": "Sailor"}))
	return session
}

func requireNote(cluster *fakeCluster, expected proofjoin.Fields) {
	cluster.t.Helper()
	cluster.apply(proofjoin.Check("notes", proofjoin.Fields{"id": "a"}).IfUnchanged(expected))
}

func TestIdleClientEncodesByTheRestoredSchema(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := openBeforeRestore(t, cluster)
		time.Sleep(12 * time.Second)
		_, err := session.Write(t.Context(), cluster.admin, proofjoin.Update("notes", proofjoin.Fields{"id": "a", "city": "Bergen"}))
		requireSuccess(t, err)
		requireNote(cluster, proofjoin.Fields{"id": "a", "bio": "Sailor", "city": "Bergen"})
	})
}
