package state

import "encoding/json"

// keepVersion1Keys returns the request of a SetMembership without the keys that the release of RulesVersion1 ignored, such as
// "replaces". A malformed request is returned unchanged.
func keepVersion1Keys(request []byte) []byte {
	var document struct {
		Version json.RawMessage `json:"version"`
		Changes []struct {
			Member json.RawMessage `json:"member"`
			Quorum json.RawMessage `json:"quorum"`
		} `json:"changes"`
	}
	if json.Unmarshal(request, &document) != nil {
		return request
	}
	kept, _ := json.Marshal(document) // Each value has just been parsed.
	return kept
}
