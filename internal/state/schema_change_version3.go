package state

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// prepareChangeWithoutRevision is prepareSchemaChange up to RulesVersion3. It replays their logs, so it must not change.
func prepareChangeWithoutRevision(rules RulesVersion, current *catalog.Catalog, operation *write.Operation) (*catalog.Catalog, error) {
	if path := catalog.FindVersion4Key(operation.Body); path != "" {
		return nil, fmt.Errorf(`%w: rules version %d has no %q`, schema.ErrInvalidSchema, rules, path)
	}
	parse, change := schema.Parse, current.ChangeUnderVersion3
	switch rules {
	case RulesVersion1:
		return prepareVersion1Change(current, operation.Body)
	case RulesVersion2:
		parse, change = schema.ParseWithReplacement, current.ChangeUnderVersion2
	default:
	}
	proposed, err := parse(operation.Body)
	if err != nil {
		return nil, err
	}
	next, err := change(proposed)
	if err != nil {
		return nil, err
	}
	// A client of the first release reads only the public schema, and would remove the rest without knowing it.
	mayBeFirstRelease := !operation.CanRemovePrivateKeys && catalog.IsFirstReleaseText(operation.Body)
	if rules == RulesVersion3 && mayBeFirstRelease && current.RemovesHiddenDeclarations(next) {
		return nil, fmt.Errorf("%w: a write of version %d without a private key cannot remove what the public schema omits", schema.ErrInvalidSchema, write.Version)
	}
	return next, CheckDeletionWork(current.Declared, next.Declared)
}
