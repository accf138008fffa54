package mobile

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/proofjoin/proofjoin"
)

// operation is the JSON form of a proofjoin.Operation: those on documents, and those by which a user manages an account.
type operation struct {
	Kind       string         `json:"kind"`
	Collection string         `json:"collection"`
	Fields     map[string]any `json:"fields"`
	// If is "absent", "present" or {"unchanged": FIELDS}.
	If          any      `json:"if"`
	Owner       string   `json:"owner"`
	Keys        []string `json:"keys"`
	RecoveryKey *string  `json:"recovery_key"`
}

var documentOperations = map[string]func(collection string, document any) proofjoin.Operation{
	"put": proofjoin.Put, "update": proofjoin.Update, "upsert": proofjoin.Upsert, "increment": proofjoin.Increment,
	"delete": proofjoin.Delete, "takedown": proofjoin.Takedown, "check": proofjoin.Check,
}

var keyOperations = map[string]func(owner string, keys ...proofjoin.PublicKey) proofjoin.Operation{
	"add_keys": proofjoin.AddKeys, "revoke_keys": proofjoin.RevokeKeys, "replace_keys": proofjoin.ReplaceKeys,
}

func convertOperations(operations []operation) ([]proofjoin.Operation, error) {
	converted := make([]proofjoin.Operation, len(operations))
	for index := range operations {
		convert := operations[index].convertAccountOperation
		if documentOperations[operations[index].Kind] != nil {
			convert = operations[index].convertDocumentOperation
		}
		var err error
		if converted[index], err = convert(); err != nil {
			return nil, fmt.Errorf("%w: operation %d: %w", proofjoin.ErrInvalidRequest, index, err)
		}
	}
	return converted, nil
}

func (o *operation) convertDocumentOperation() (converted proofjoin.Operation, err error) {
	if o.Owner != "" || o.Keys != nil || o.RecoveryKey != nil {
		return converted, fmt.Errorf("%s has owner, keys or recovery_key, expected only collection, fields and if", o.Kind)
	}
	if err := unwrapJSONFields(o.Fields); err != nil {
		return converted, err
	}
	converted = documentOperations[o.Kind](o.Collection, o.Fields)
	condition, _ := o.If.(map[string]any)
	expected, hasExpected := condition["unchanged"].(map[string]any)
	switch {
	case o.If == nil:
		return converted, nil
	case o.If == "present":
		return converted.IfPresent(), nil
	case o.If == "absent" && o.Kind != "update":
		return converted.IfAbsent(), nil
	case hasExpected && len(condition) == 1:
		return converted.IfUnchanged(expected), unwrapJSONFields(expected)
	}
	return converted, errors.New(`"if" is invalid, expected "present", {"unchanged": FIELDS} or, except for update, "absent"`)
}

// unwrapJSONFields is the inverse of wrapJSONFields for one document. It also takes the fields that a join hides.
func unwrapJSONFields(fields map[string]any) error {
	for name, value := range fields {
		object, isObject := value.(map[string]any)
		text, isText := object[jsonFieldKey].(string)
		switch {
		case !isObject:
		case name == "$fields":
			if err := unwrapJSONFields(object); err != nil {
				return err
			}
		case isText && strings.TrimSpace(text) == "null":
			return fmt.Errorf("field %q has the JSON text null, which no field can store; pass null itself for an absent field", name)
		case isText && len(object) == 1:
			fields[name] = json.RawMessage(text)
		default:
			return fmt.Errorf(`field %q is an object, expected {%q: TEXT} for a json field, and no join`, name, jsonFieldKey)
		}
	}
	return nil
}

func (o *operation) convertAccountOperation() (converted proofjoin.Operation, err error) {
	keys := make([]proofjoin.PublicKey, len(o.Keys))
	for index, text := range o.Keys {
		err = errors.Join(err, keys[index].UnmarshalText([]byte(text)))
	}
	var recoveryKey *proofjoin.PublicKey
	if o.RecoveryKey != nil {
		recoveryKey = new(proofjoin.PublicKey)
		err = errors.Join(err, recoveryKey.UnmarshalText([]byte(*o.RecoveryKey)))
	}
	switch build, hasNoDocument := keyOperations[o.Kind], o.Collection == "" && o.Fields == nil && o.If == nil; {
	case !hasNoDocument:
	case o.Kind == "create_account":
		return proofjoin.CreateAccount(proofjoin.Account{Owner: o.Owner, Keys: keys, RecoveryKey: recoveryKey}), err
	case build != nil && recoveryKey == nil:
		return build(o.Owner, keys...), err
	case o.Kind == "set_recovery_key" && o.Keys == nil:
		return proofjoin.SetRecoveryKey(o.Owner, recoveryKey), err
	case o.Kind == "delete_account" && o.Keys == nil && recoveryKey == nil:
		return proofjoin.DeleteAccount(o.Owner), err
	}
	return converted, fmt.Errorf("kind %q is unknown, or the operation has a key that this kind lacks", o.Kind)
}
