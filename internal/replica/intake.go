package replica

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const (
	// A replica forwards this many KiB a second, and in a burst, of writes whose key no account has.
	unauthorizedRate  = 200
	unauthorizedBurst = 5000
	// decodingChunkBytes of a request's writes are decoded before the next request has its turn.
	decodingChunkBytes = 8 << 10
)

// intake checks the writes that clients submit to this replica, from the cheapest check to the most
// expensive: the header, the account's key, the signature, the operations. It remembers the valid ones,
// so that a signature is checked once although it comes back in retries and in a block.
type intake struct {
	clusterID  certificate.ClusterID
	verifier   *write.Verifier
	signatures *signatureQueue
	// decoders is a semaphore that limits decoding to half of the processors.
	decoders chan struct{}
	// unauthorized limits the writes that will probably be rejected for their key.
	unauthorized *rate.Limiter
	verified     *verifiedWrites
}

func newIntake(clusterID certificate.ClusterID, keyCacheBytes int64) *intake {
	verifier := write.NewVerifier(clusterID[:], keyCacheBytes)
	return &intake{
		clusterID: clusterID, verifier: verifier, signatures: newSignatureQueue(verifier.VerifySignatures),
		decoders: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
		verified: newVerifiedWrites(keyCacheBytes), unauthorized: rate.NewLimiter(unauthorizedRate, unauthorizedBurst),
	}
}

func (i *intake) run(ctx context.Context) { i.signatures.run(ctx) }

// hold returns the result keys of all encoded writes, and the writes to forward if those are all well formed
// and validly signed.
func (i *intake) hold(root *Root, encoded [][]byte) (keys []write.ResultKey, admitted []*pendingWrite, err error) {
	keys, admitted, headers, err := i.admitWrites(root, encoded)
	if err != nil {
		return nil, nil, err
	}
	var unknown []*pendingWrite
	var unknownHeaders []*write.Signed
	var unknownData [][]byte
	for position, pending := range admitted {
		if !i.verified.hasWrite(pending.data) {
			unknown, unknownHeaders, unknownData = append(unknown, pending), append(unknownHeaders, headers[position]), append(unknownData, pending.data)
		}
	}
	validCount, err := i.signatures.check(unknownHeaders)
	if err != nil {
		return nil, nil, err
	}
	if validCount < len(unknown) {
		return nil, nil, api.Refusef(api.BadRequest, "write %d: the signature is not valid for cluster %s", unknown[validCount].index, i.clusterID)
	}
	for position := 0; position < len(unknown); {
		if position, err = i.decodeChunk(unknownData, position, write.Validate); err != nil {
			return nil, nil, refuseMalformedWrite(unknown[position].index, unknownData[position], err)
		}
	}
	for _, data := range unknownData {
		i.verified.addWrite(data)
	}
	return keys, admitted, nil
}

// admitWrites returns the result keys of all encoded writes, and the writes to forward with their headers.
// Anyone can make a key and a valid signature, so writes whose key their account lacks under root must not be
// able to fill the log or the signature queue. A few are forwarded all the same: their clients get a proven
// rejection, or success if the key is newer than root.
func (i *intake) admitWrites(root *Root, encoded [][]byte) (keys []write.ResultKey, admitted []*pendingWrite, headers []*write.Signed, err error) {
	keys = make([]write.ResultKey, len(encoded))
	var chunk []*write.Signed
	for start, end := 0, 0; start < len(encoded); start, chunk = end, chunk[:0] {
		end, err = i.decodeChunk(encoded, start, func(data []byte) error {
			header, parseErr := write.ParseHeader(data)
			chunk = append(chunk, header)
			return parseErr
		})
		if err != nil {
			return nil, nil, nil, refuseMalformedWrite(end, encoded[end], err)
		}
		// A lookup may wait for the disk, so it does not count as decoding.
		for offset, header := range chunk {
			index := start + offset
			keys[index] = header.GetResultKey()
			isAuthorized, isRecovery, err := root.checkKey(header)
			if err != nil {
				return nil, nil, nil, err
			}
			if isAuthorized || i.unauthorized.AllowN(time.Now(), 1+len(header.Bytes)>>10) {
				admitted, headers = append(admitted, &pendingWrite{key: &keys[index], data: header.Bytes, index: index, isAuthorized: isAuthorized, isRecovery: isRecovery}), append(headers, header)
			}
		}
	}
	return keys, admitted, headers, nil
}

// decodeChunk waits for its turn, and calls decode for about decodingChunkBytes of encoded[start:]. It returns
// the index of the first write that it has not decoded, or for which decode has failed.
func (i *intake) decodeChunk(encoded [][]byte, start int, decode func([]byte) error) (end int, err error) {
	i.decoders <- struct{}{}
	defer func() { <-i.decoders }()
	byteCount := 0
	for end = start; end < len(encoded) && byteCount < decodingChunkBytes; end++ {
		if err := decode(encoded[end]); err != nil {
			return end, err
		}
		byteCount += len(encoded[end])
	}
	return end, nil
}

func refuseMalformedWrite(index int, data []byte, cause error) error {
	if len(data) > 0 && data[0] != write.Version && data[0] != write.LayoutVersion {
		return api.Refusef(api.UpgradeRequired, "write %d: %v", index, cause)
	}
	return api.Refusef(api.BadRequest, "write %d: %v", index, cause)
}

// checkKey reports whether the account of signed may write with its key under r, and whether that is its recovery key.
func (r *Root) checkKey(signed *write.Signed) (isAuthorized, isRecovery bool, err error) {
	key := write.AppendAccountKey(nil, signed.Account)
	value, isFound, err := r.Snapshot.CopyValue(schema.AccountsName, key)
	if err != nil || !isFound {
		return false, false, err
	}
	account, err := write.DecodeAccount(r.Schema, key, value.GetPart(0).Data)
	isRecovery = err == nil && account.RecoveryKey != nil && *account.RecoveryKey == signed.PublicKey
	return isRecovery || err == nil && !account.Suspended && slices.Contains(account.Keys, signed.PublicKey), isRecovery, nil
}

// verifyBlock is state.VerifyWrites, except that it skips the signature check of a write that hold has accepted.
func (i *intake) verifyBlock(encoded [][]byte) []*write.Signed {
	writes, isHeld := make([]*write.Signed, len(encoded)), make([]bool, len(encoded))
	unknown := make([][]byte, 0, len(encoded))
	for index, data := range encoded {
		if isHeld[index] = i.verified.hasWrite(data); !isHeld[index] {
			unknown = append(unknown, data)
		}
	}
	verified := state.VerifyWrites(unknown, i.verifier)
	for index, data := range encoded {
		if isHeld[index] {
			writes[index], _ = write.Parse(data) // hold has validated these bytes.
		} else {
			writes[index], verified = verified[0], verified[1:]
		}
	}
	return writes
}
