package mobile_test

import (
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/mobile"
)

// slowPageStorage sends on saveStarts and on saveErrors for the save of a page.
type slowPageStorage struct {
	mobile.Storage
	saveStarts chan struct{}
	saveErrors chan error
}

func (s slowPageStorage) Save(name string, data []byte) error {
	if !strings.HasPrefix(name, "page-") {
		return s.Storage.Save(name, data)
	}
	s.saveStarts <- struct{}{}
	time.Sleep(50 * time.Millisecond)
	err := s.Storage.Save(name, data)
	s.saveErrors <- err
	return err
}

func TestCloseWaitsForTheSaveOfAPage(t *testing.T) {
	f := startFixture(t)
	storage := slowPageStorage{must(mobile.OpenDirectoryStorage(t.TempDir())), make(chan struct{}, 1), make(chan error, 1)}
	session := must(mobile.Open(f.clusterJSON, `{"timeout_ms": 60000}`, storage, nil))
	listener := make(channelListener, 1)
	session.Next(session.Start("query", `{"template": "{\"collection\": \"notes\", \"limit\": 1}"}`, nil), listener)
	select {
	case <-storage.saveStarts:
	case answer := <-listener:
		t.Fatalf("the query returned %q, expected a save first", answer)
	}
	session.Close()
	if err := <-storage.saveErrors; err != nil {
		t.Errorf("error is %v, expected a save before the close", err)
	}
}
