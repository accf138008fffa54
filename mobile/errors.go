package mobile

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/proofjoin/proofjoin"
)

// errorCodes is in order of precedence, because an error can wrap several classes.
var errorCodes = []struct {
	class error
	code  string
}{
	{proofjoin.ErrUnknownOutcome, "unknown_outcome"}, {proofjoin.ErrWriteRejected, "write_rejected"}, {proofjoin.ErrConflict, "conflict"},
	{proofjoin.ErrSignerFailed, "signer_failed"}, {proofjoin.ErrInvalidStorage, "invalid_storage"}, {proofjoin.ErrStorageFailed, "storage_failed"},
	{context.Canceled, "canceled"}, {proofjoin.ErrNotCached, "not_cached"},
	{proofjoin.ErrOutboxBlocked, "outbox_blocked"}, {proofjoin.ErrOutboxDiverged, "outbox_diverged"},
	{proofjoin.ErrUpgradeRequired, "upgrade_required"}, {proofjoin.ErrInvalidRequest, "invalid_request"}, {proofjoin.ErrInvalidProof, "invalid_proof"},
	{proofjoin.ErrNotRetained, "not_retained"}, {proofjoin.ErrUnavailable, "unavailable"}, {proofjoin.ErrClockSkew, "clock_skew"},
	{proofjoin.ErrStaleRoot, "stale_root"}, {context.DeadlineExceeded, "unavailable"},
}

// jsonError has its own JSON form as its message, which is all of an error that every binding keeps.
type jsonError struct {
	Code           string `json:"code"`
	Message        string `json:"message"`
	WriteID        string `json:"write_id,omitempty"`
	Reason         string `json:"reason,omitempty"`
	OperationIndex int    `json:"operation_index,omitempty"`
	Height         uint64 `json:"height,omitempty"`
}

func (e *jsonError) Error() string {
	encoded, _ := json.Marshal(e) // Strings and integers always encode.
	return string(encoded)
}

// encodeError returns nil for nil. An error without a class is about an argument, such as cluster.json or a key file.
func encodeError(err error) error {
	if err == nil {
		return nil
	}
	encoded := &jsonError{Code: "invalid_request", Message: err.Error()}
	for _, candidate := range errorCodes {
		if errors.Is(err, candidate.class) {
			encoded.Code = candidate.code
			break
		}
	}
	if unknown, isUnknown := errors.AsType[*proofjoin.UnknownOutcomeError](err); isUnknown {
		encoded.WriteID = unknown.ID.String()
	} else if rejected, isRejected := errors.AsType[*proofjoin.RejectedError](err); isRejected {
		encoded.WriteID, encoded.Reason = rejected.ID.String(), rejected.Reason
		encoded.OperationIndex, encoded.Height = rejected.OperationIndex, rejected.Height
	}
	return encoded
}
