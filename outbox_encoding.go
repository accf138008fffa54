package proofjoin

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/client/storage"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// nameDocuments returns the values of operations by field name. encoded is their encoding by source.
func nameDocuments(source *schema.Schema, operations []Operation, encoded []write.Operation) ([]storage.OutboxDocument, error) {
	documents := make([]storage.OutboxDocument, len(operations))
	for index, operation := range operations {
		if !operation.hasDocument {
			continue
		}
		documents[index].Fields = nameValues(source, &encoded[index])
		if operation.encoded.Condition.Kind == write.IfBodyHash {
			expected, err := Put(operation.encoded.Collection, operation.expected).encode(source)
			if err != nil {
				return nil, err
			}
			documents[index].Expected = nameValues(source, &expected)
		}
	}
	return documents, nil
}

// findEncodingCollection returns the collection of operation in candidate, or nil if that numbers its fields otherwise.
func findEncodingCollection(candidate *schema.Schema, operation *write.Operation) *schema.Collection {
	if candidate == nil {
		return nil
	}
	collection, err := candidate.FindCollection(operation.Collection)
	if err != nil || !operation.Layout.Matches(collection) {
		return nil
	}
	return collection
}

// nameValues returns the values that operation sets, removes or has in its key, or nil unless it is encoded by source.
func nameValues(source *schema.Schema, operation *write.Operation) map[string]storage.OutboxValue {
	collection := findEncodingCollection(source, operation)
	if collection == nil {
		return nil
	}
	values, err := collection.SplitKey(nil, operation.Key)
	if operation.Kind.HasBody() {
		values, err = collection.Split(nil, operation.Key, operation.Body)
	}
	if err != nil {
		return nil
	}
	named := map[string]storage.OutboxValue{}
	for _, field := range collection.Fields {
		if value := values[field.Number]; value != nil || operation.Removed.Contains(field.Number) {
			named[field.Name] = storage.OutboxValue{Type: field.Type, Value: value}
		}
	}
	return named
}

func decodeNamedValues(named map[string]storage.OutboxValue) Fields {
	fields := make(Fields, len(named))
	for name, value := range named {
		fields[name] = value.Type.Decode(value.Value)
	}
	return fields
}

// encodeEntry returns the operations of entry with the field numbers of proven. The first stands for the change of the position.
// What proven cannot encode stays as it is stored, so that the cluster proves its rejection.
func (o *Outbox) encodeEntry(entry *storage.OutboxEntry, proven *schema.Schema) ([]write.Operation, error) {
	draft, err := write.Parse(entry.Write)
	if err != nil {
		return nil, fmt.Errorf("%w: entry %d of the outbox: %w", ErrInvalidStorage, entry.Sequence, err)
	}
	renumbered := write.Write{Account: draft.Account, Operations: []write.Operation{draft.Operations[0]}}
	for index, stored := range draft.Operations[1:] {
		if stored.Kind.IsDocumentOperation() && findEncodingCollection(proven, &stored) == nil {
			stored = renumberFields(stored, o.getDocument(entry, index, &stored), proven)
		}
		renumbered.Operations = append(renumbered.Operations, stored)
	}
	// Greater field numbers can take the write above its size limit.
	if _, err := write.EncodeDraft(&renumbered); err == nil {
		return renumbered.Operations, nil
	}
	return draft.Operations, nil
}

// getDocument returns the values of the operation of entry at index. If the entry has no names, the operation's layout tells
// which of the schemas that Enqueue uses has them.
func (o *Outbox) getDocument(entry *storage.OutboxEntry, index int, operation *write.Operation) storage.OutboxDocument {
	if index < len(entry.Documents) {
		return entry.Documents[index]
	}
	if fields := nameValues(o.session.client.expectedSchema, operation); fields != nil {
		return storage.OutboxDocument{Fields: fields}
	}
	return storage.OutboxDocument{Fields: nameValues(o.session.storage.openedSchema, operation)}
}

// renumberFields returns stored with the values of document encoded by proven, or unchanged if that fails.
func renumberFields(stored write.Operation, document storage.OutboxDocument, proven *schema.Schema) write.Operation {
	operation := newDocumentOperation(stored.Kind, stored.Collection, decodeNamedValues(document.Fields))
	operation.encoded.Condition, operation.expected = stored.Condition, decodeNamedValues(document.Expected)
	if encoded, err := operation.encode(proven); err == nil {
		return encoded
	}
	return stored
}
