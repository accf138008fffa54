package replica

import (
	"context"
	"time"
)

// releaseTimeout bounds the wait for the requests that still read a closed store.
const releaseTimeout = time.Second

// Close closes the store and releases its cache, so that the next store or a state sync does not add to it.
func (s *openedStore) Close() error {
	err := s.Store.Close()
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	_ = s.ReleaseCache(ctx) // After a timeout, the garbage collector releases it.
	return err
}
