package replica

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// A replica forwards this many KiB a second, and in a burst, of writes whose key no account has.
	unauthorizedRate  = 200
	unauthorizedBurst = 5000
	// decodingChunkBytes of a request's writes are decoded before the next request has its turn.
	decodingChunkBytes = 8 << 10
)

// keyKind is what a write's key is to its account. Every key of an absent or suspended account is unauthorized.
type keyKind uint8

const (
	unauthorizedKey keyKind = iota
	signingKey
	recoveryKey
)

// signaturePrefix is the first half of a signature, which differs between honestly signed writes.
type signaturePrefix [ed25519.SignatureSize / 2]byte

// intake checks the writes that clients submit to this replica, from the cheapest check to the most
// expensive: the header, the account's key, the signature, the operations. It remembers their bytes
// while their requests wait, so that each signature is checked once although it comes back in a hedge and in a block.
type intake struct {
	clusterID  certificate.ClusterID
	verifier   *write.Verifier
	signatures *signatureQueue
	nonVoters  *nonVoterQueue
	// unauthorized limits the writes that will probably be rejected for their key.
	unauthorized *rate.Limiter

	mutex sync.Mutex
	// verified has the bytes of each write in the last request that has brought it, until that ends.
	verified map[signaturePrefix][]byte
}

func newIntake(clusterID certificate.ClusterID, keyCacheBytes int64) *intake {
	verifier := write.NewVerifier(clusterID[:], keyCacheBytes)
	signatures := newSignatureQueue(verifier.VerifySignatures)
	return &intake{
		clusterID: clusterID, verifier: verifier, signatures: signatures, nonVoters: newNonVoterQueue(verifier, minQueueBytes, signatures.workerCount*workerBatchSize),
		verified: make(map[signaturePrefix][]byte), unauthorized: rate.NewLimiter(unauthorizedRate, unauthorizedBurst),
	}
}

func (i *intake) run(ctx context.Context) { i.signatures.run(ctx) }

// hold returns the result keys of all encoded writes, and the writes to forward if those are all well formed
// and validly signed. The caller passes them to release when its request ends. getRoot returns the newest root or nil, and is called
// for each chunk, because an earlier root may leave the window during a wait for admission.
func (i *intake) hold(getRoot func() *Root, encoded [][]byte, admission Admission) (keys []write.ResultKey, admitted []*pendingWrite, err error) {
	defer admission.Release()
	keys, admitted, headers, err := i.admitWrites(getRoot, encoded, admission)
	if err != nil {
		return nil, nil, err
	}
	unverified, headers := i.omitHeld(admitted, headers)
	validCount, err := i.signatures.check(headers)
	if err != nil {
		return nil, nil, err
	}
	if validCount < len(unverified) {
		return nil, nil, api.Refusef(api.BadRequest, "write %d: the signature is not valid for cluster %s", unverified[validCount].index, i.clusterID)
	}
	forwarded := make([][]byte, len(unverified))
	for position, pending := range unverified {
		forwarded[position] = pending.data
	}
	for position := 0; position < len(forwarded); admission.Release() {
		if err := admission.Acquire(); err != nil {
			return nil, nil, err
		}
		if position, err = decodeChunk(forwarded, position, write.Validate); err != nil {
			return nil, nil, refuseMalformedWrite(unverified[position].index, forwarded[position], err)
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, pending := range admitted {
		i.verified[getSignaturePrefix(pending.data)] = pending.data
	}
	return keys, admitted, nil
}

// omitHeld returns the writes that no other request holds, and their headers. While the backlog of an outage
// drains, hedges bring each write about four times.
func (i *intake) omitHeld(admitted []*pendingWrite, headers []*write.Signed) (unverified []*pendingWrite, unverifiedHeaders []*write.Signed) {
	unverified, unverifiedHeaders = make([]*pendingWrite, 0, len(admitted)), headers[:0]
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for position, pending := range admitted {
		if !i.isHeldLocked(pending.data) {
			unverified, unverifiedHeaders = append(unverified, pending), append(unverifiedHeaders, headers[position])
		}
	}
	return unverified, unverifiedHeaders
}

// isHeldLocked accepts any bytes, and needs the mutex.
func (i *intake) isHeldLocked(data []byte) bool {
	held, isFound := i.verified[getSignaturePrefix(data)]
	return isFound && bytes.Equal(held, data)
}

// release forgets the writes of a request that has ended, unless a later one holds them.
func (i *intake) release(admitted []*pendingWrite) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, pending := range admitted {
		prefix := getSignaturePrefix(pending.data)
		if held := i.verified[prefix]; held != nil && &held[0] == &pending.data[0] {
			delete(i.verified, prefix)
		}
	}
}

// admitWrites returns the result keys of all encoded writes, and the writes to forward with their headers.
// Anyone can make a key and a valid signature, so writes whose key their account lacks under the root must not be
// able to fill the log or the signature queue. A few are forwarded all the same: their clients get a proven
// rejection, or success if the key is newer than the root.
func (i *intake) admitWrites(getRoot func() *Root, encoded [][]byte, admission Admission) (keys []write.ResultKey, admitted []*pendingWrite, headers []*write.Signed, err error) {
	keys = make([]write.ResultKey, len(encoded))
	var chunk []*write.Signed
	for start, end := 0, 0; start < len(encoded); start, chunk = end, chunk[:0] {
		if err := admission.Acquire(); err != nil {
			return nil, nil, nil, err
		}
		end, err = decodeChunk(encoded, start, func(data []byte) error {
			header, parseErr := write.ParseHeader(data)
			chunk = append(chunk, header)
			return parseErr
		})
		if err != nil {
			return nil, nil, nil, refuseMalformedWrite(end, encoded[end], err)
		}
		kinds, err := classifyKeys(getRoot(), chunk)
		if err != nil {
			return nil, nil, nil, err
		}
		for offset, header := range chunk {
			index, kind := start+offset, kinds[offset]
			keys[index] = header.GetResultKey()
			if kind != unauthorizedKey || i.unauthorized.AllowN(time.Now(), 1+len(header.Bytes)>>10) {
				admitted = append(admitted, &pendingWrite{key: &keys[index], data: header.Bytes, index: index, keyKind: kind})
				headers = append(headers, header)
			}
		}
		admission.Release()
	}
	return keys, admitted, headers, nil
}

// decodeChunk calls decode for about decodingChunkBytes of encoded[start:]. It returns
// the index of the first write that it has not decoded, or for which decode has failed.
func decodeChunk(encoded [][]byte, start int, decode func([]byte) error) (end int, err error) {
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
	hasUnknownVersion := len(data) > 0 && (data[0] < write.Version || data[0] > write.P256Version)
	if hasUnknownVersion || errors.Is(cause, write.ErrMissingLayout) || errors.Is(cause, write.ErrUnconditionalMembership) {
		return api.Refusef(api.UpgradeRequired, "write %d: %v", index, cause)
	}
	return api.Refusef(api.BadRequest, "write %d: %v", index, cause)
}

// classifyKeys returns the kind of each header's key under root, which is nil if the replica no longer serves.
func classifyKeys(root *Root, headers []*write.Signed) ([]keyKind, error) {
	if root == nil {
		return nil, api.Refusef(api.Unavailable, "the replica has stopped serving")
	}
	accountKeys, kinds := make([][]byte, len(headers)), make([]keyKind, len(headers))
	var buffer []byte
	for index, header := range headers {
		start := len(buffer)
		buffer = write.AppendAccountKey(buffer, header.Account)
		accountKeys[index] = buffer[start:]
	}
	return kinds, root.Snapshot.VisitValues(schema.AccountsName, accountKeys, func(index int, value trie.Value) {
		kinds[index] = classifyKey(root.Schema, value.GetPart(schema.BodyPart).Data, &headers[index].PublicKey)
	})
}

// classifyKey receives the body of a stored account, or nil if there is none.
func classifyKey(anySchema *schema.Schema, body []byte, key *write.PublicKey) keyKind {
	switch {
	case body == nil || anySchema.Accounts.Fields[schema.AccountSuspended].ReadBodyValue(body).Bool():
		return unauthorizedKey
	case write.HasRecoveryKey(anySchema, body, key):
		return recoveryKey
	case write.HasSigningKey(anySchema, body, key):
		return signingKey
	}
	return unauthorizedKey
}

// verifyBlock is state.VerifyWrites, except that it skips the signature check of a write that is held, or that nonVoterQueue has checked.
func (i *intake) verifyBlock(encoded [][]byte) []*write.Signed {
	writes, isHeld := make([]*write.Signed, len(encoded)), make([]bool, len(encoded))
	unknown := make([][]byte, 0, len(encoded))
	i.mutex.Lock()
	for index, data := range encoded {
		isHeld[index] = i.isHeldLocked(data)
	}
	i.mutex.Unlock()
	for index, data := range encoded {
		if isHeld[index] = isHeld[index] || i.nonVoters.isVerified(data); !isHeld[index] {
			unknown = append(unknown, data)
		}
	}
	verified := state.VerifyWrites(unknown, i.verifier)
	for index, data := range encoded {
		if isHeld[index] {
			writes[index], _ = write.Parse(data) // These bytes have been validated.
		} else {
			writes[index], verified = verified[0], verified[1:]
		}
	}
	return writes
}

// getSignaturePrefix accepts any bytes. A signed write ends with its signature.
func getSignaturePrefix(data []byte) (prefix signaturePrefix) {
	copy(prefix[:], data[max(0, len(data)-ed25519.SignatureSize):])
	return prefix
}
