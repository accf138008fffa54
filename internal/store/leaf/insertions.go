package leaf

// HasOnlyInsertions reports whether each entry of a record is unchanged in the leaf that has this valid delta.
func HasOnlyInsertions(delta []byte) bool {
	var reader deltaReader
	for reader.reset(delta); reader.readHead(); reader.readBody() {
		if reader.editType != Insertion {
			return false
		}
	}
	return true
}
