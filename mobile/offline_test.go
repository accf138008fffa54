package mobile_test

import (
	"context"
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/mobile"
)

type offlineTransport struct{}

func (offlineTransport) Post(_ string, _ []byte, response *mobile.Response) mobile.Exchange {
	response.Finish("the network is unreachable")
	return nil
}

func (offlineTransport) CloseIdleConnections() {}

const putNote, putUndeclared = `"operations": [{"kind": "put", "collection": "notes", "fields": {"id": 1}}]`, `"operations": [{"kind": "put", "collection": "later"}]`

// simulateOffline runs test in simulated time, on a session that has no network and has never read.
func simulateOffline(t *testing.T, test func(*testing.T, *fixture)) {
	online := startFixture(t)
	options := string(must(json.Marshal(map[string]string{"expected_schema": notesSchema})))
	synctest.Test(t, func(t *testing.T) {
		session := must(mobile.Open(online.clusterJSON, options, must(mobile.OpenDirectoryStorage(t.TempDir())), offlineTransport{}))
		test(t, &fixture{session, t, online.clusterJSON, online.key})
		session.Close()
		time.Sleep(time.Minute)
	})
}

func TestOfflineCallsEndWithinOneTimeout(t *testing.T) {
	simulateOffline(t, func(t *testing.T, f *fixture) {
		start := time.Now()
		var listeners []channelListener
		for range 4 {
			listeners = append(listeners, f.requestNext(f.Start("write", "{"+putNote+"}", f.key)))
		}
		if f.requireValue("enqueue", `{"account": "admin", `+putNote+`}`); time.Since(start) > 0 {
			t.Errorf("enqueue took %v of simulated time, expected none", time.Since(start))
		}
		for range 4 {
			listeners = append(listeners, f.requestNext(f.Start("enqueue", `{"account": "admin", `+putUndeclared+`}`, nil)))
		}
		f.requireValue("enqueue", `{"account": "admin", `+putNote+`}`)
		for _, listener := range listeners {
			f.requireError(listener, "unavailable", "")
		}
		if time.Since(start) > proofjoin.DefaultTimeout {
			t.Errorf("the calls took %v of simulated time, expected at most %v", time.Since(start), proofjoin.DefaultTimeout)
		}
	})
}

func TestCanceledEnqueueIsNotStoredLater(t *testing.T) {
	simulateOffline(t, func(t *testing.T, f *fixture) {
		blocker := f.requestNext(f.Start("enqueue", `{"account": "admin", `+putUndeclared+`}`, nil))
		id := f.Start("enqueue", `{"account": "admin", "label": "canceled", `+putNote+`}`, nil)
		canceled := f.requestNext(id)
		f.Cancel(id)
		f.requireError(canceled, "canceled", context.Canceled.Error())
		defer f.Cancel(f.Start("enqueue", `{"account": "admin", "label": "stored", `+putNote+`}`, nil))
		if pending := f.requireValue("list_pending", `{"account": "admin"}`); pending != `[{"sequence":1,"label":"stored"}]` {
			t.Errorf("the pending entries are %s, expected only that of the enqueue that was not canceled", pending)
		}
		f.requireError(blocker, "unavailable", "")
	})
}
