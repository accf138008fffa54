package proofjoin

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// uniqueRequests tracks the indexes that a session's SetSchema writes declared as unique. Each change clears the
// cluster's report of duplicates, so only the session knows what a late wait has to check.
type uniqueRequests struct {
	// pending holds the writes without a known result, in the order of signing.
	pending []schemaWrite
	// unreported maps each "collection/index" whose outcome no call has returned to the write that last declared it.
	unreported map[string]WriteID
}

// schemaWrite has the results of getIndexUniqueness for the schemas before and after a SetSchema.
type schemaWrite struct {
	id                 WriteID
	previous, proposed map[string]bool
	// hasAppliedSuccessor means that a later write has a receipt. proposed then has only the indexes that it left to this one.
	hasAppliedSuccessor bool
}

// retainsEarlierRequest reports whether the index name lacks "unique" before and after w, which so neither withdraws nor repeats that.
func (w schemaWrite) retainsEarlierRequest(name string) bool {
	wasUnique, existed := w.previous[name]
	isUnique, exists := w.proposed[name]
	return existed && exists && !wasUnique && !isUnique
}

// getIndexUniqueness maps each "collection/index" of declared to whether it is unique.
func getIndexUniqueness(declared *schema.Schema) map[string]bool {
	isUnique := map[string]bool{}
	for _, collection := range declared.Collections {
		for _, index := range collection.Indexes[1:] {
			isUnique[collection.Name+"/"+index.Name] = index.Unique
		}
	}
	return isUnique
}

// finishWrite takes the final result of any write of the session.
func (u *uniqueRequests) finishWrite(id WriteID, status write.Status) {
	position := slices.IndexFunc(u.pending, func(pending schemaWrite) bool { return pending.id == id })
	if position < 0 {
		return
	}
	finished := u.pending[position]
	u.pending = slices.Delete(u.pending, position, position+1)
	if status != write.Applied && status != write.Pruned {
		return
	}
	if status == write.Pruned || finished.hasAppliedSuccessor {
		u.addPossibleRequests(finished)
		return
	}
	// An earlier write cannot execute after this one, but only its result shows whether it did before.
	for index := range position {
		u.pending[index].hasAppliedSuccessor = true
		maps.DeleteFunc(u.pending[index].proposed, func(name string, _ bool) bool { return !finished.retainsEarlierRequest(name) })
	}
	unreported := map[string]WriteID{}
	for name, isUnique := range finished.proposed {
		if isUnique {
			unreported[name] = id
		} else if earlier, found := u.unreported[name]; found && !finished.previous[name] {
			unreported[name] = earlier // It lost "unique" before this write, so the session did not withdraw that.
		}
	}
	u.unreported = unreported
}

// addPossibleRequests adds each index that unknown, which may have been applied, declared as unique.
func (u *uniqueRequests) addPossibleRequests(unknown schemaWrite) {
	if u.unreported == nil {
		u.unreported = map[string]WriteID{}
	}
	for name, isUnique := range unknown.proposed {
		if isUnique {
			u.unreported[name] = unknown.id
		}
	}
}

// resolveSchemaWrites waits until each SetSchema of the session has a result or has expired.
func (s *Session) resolveSchemaWrites(ctx context.Context) error {
	s.mutex.Lock()
	writes := slices.Clone(s.uniqueRequests.pending)
	s.mutex.Unlock()
	for _, pending := range writes {
		_, err := s.Resolve(ctx, pending.id)
		if unknown, isUnknown := errors.AsType[*UnknownOutcomeError](err); isUnknown && !errors.Is(err, ErrNotRetained) {
			return unknown.Cause
		}
	}
	return nil
}

// copyUniqueRequests returns uniqueRequests.unreported. A later read of the session is not below those writes.
func (s *Session) copyUniqueRequests() map[string]WriteID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.uniqueRequests.unreported)
}

// removeUniqueRequests removes those of reported that no later write has repeated.
func (s *Session) removeUniqueRequests(reported map[string]WriteID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.uniqueRequests.unreported, func(name string, id WriteID) bool { return reported[name] == id })
}
