package schema

import "github.com/proofjoin/proofjoin/internal/verify/strictjson"

// ParseProposed is Parse for a file that is to become a cluster's schema. It also refuses 0 for a limit, because a Definition
// cannot tell that from an omitted key, which selects the default or no limit. Logs before rules version 5 can hold such files.
func ParseProposed(data []byte) (*Schema, error) {
	return parseSchema(data, strictjson.Decode, compiler.checkZeroLimits)
}

func (c compiler) checkZeroLimits() (err error) {
	check := func(path, key string, value int64) {
		if path = strictjson.JoinPath(path, key); err == nil && value == 0 && c.HasValue(path) {
			err = c.Errorf(path, "%s is 0, expected at least 1, or no such key", key)
		}
	}
	check("change_stream", "retention_seconds", c.definition.ChangeStream.RetentionSeconds)
	check("change_stream", "max_changes", c.definition.ChangeStream.MaxChanges)
	for number, collection := range c.definition.Collections {
		path, quota := strictjson.JoinIndex("", "collections", number), collection.Write.Quota
		check(path+".write.quota", "max_operations", int64(quota.MaxOperations))
		check(path+".write.quota", "max_stored_bytes", quota.MaxStoredBytes)
		for index, field := range collection.Fields {
			fieldPath := strictjson.JoinIndex(path, "fields", index)
			check(fieldPath, "max_bytes", int64(field.MaxBytes))
			check(fieldPath, "max_items", int64(field.MaxItems))
			check(fieldPath, "period_seconds", int64(field.PeriodSeconds))
		}
	}
	return err
}
