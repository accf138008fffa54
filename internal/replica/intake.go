package replica

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const (
	// intakeInterval is the shortest time between two batches of signature checks. A signature in a
	// batch costs about half of one alone.
	intakeInterval = 10 * time.Millisecond
	// maxUnverifiedWriteCount bounds the writes that wait for their signature check, to about a second of one core.
	maxUnverifiedWriteCount = 1 << 16
	// A replica forwards this many KiB a second, and in a burst, of writes whose key no account has.
	unauthorizedRate  = 200
	unauthorizedBurst = 5000
)

// signaturePrefix is the first half of a signature, which differs between honestly signed writes.
type signaturePrefix [ed25519.SignatureSize / 2]byte

// intake checks the signatures of the writes that clients submit to this replica, in batches that
// span requests. It remembers those writes while their requests wait, so that each signature is
// checked once although it comes back in a block.
type intake struct {
	clusterID certificate.ClusterID
	verifier  *write.Verifier
	requests  chan *intakeRequest
	stopped   chan struct{}
	// unauthorized limits the writes that will probably be rejected for their key.
	unauthorized *rate.Limiter

	unverifiedCount atomic.Int64

	mutex    sync.Mutex
	verified map[signaturePrefix]*write.Signed
}

type intakeRequest struct {
	encoded [][]byte
	// verified receives the result of state.VerifyWrites.
	verified chan []*write.Signed
}

func newIntake(clusterID certificate.ClusterID, keyCacheBytes int64) *intake {
	return &intake{
		clusterID: clusterID, verifier: write.NewVerifier(clusterID[:], keyCacheBytes),
		requests: make(chan *intakeRequest, 1024), stopped: make(chan struct{}),
		verified: make(map[signaturePrefix]*write.Signed), unauthorized: rate.NewLimiter(unauthorizedRate, unauthorizedBurst),
	}
}

func (i *intake) run(ctx context.Context) {
	defer close(i.stopped)
	for {
		var batch []*intakeRequest
		select {
		case first := <-i.requests:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		start := time.Now()
		for range len(i.requests) {
			batch = append(batch, <-i.requests)
		}
		var encoded [][]byte
		for _, request := range batch {
			encoded = append(encoded, request.encoded...)
		}
		verified := state.VerifyWrites(encoded, i.verifier)
		for _, request := range batch {
			count := len(request.encoded)
			request.verified <- verified[:count:count]
			verified = verified[count:]
		}
		sleep(ctx, intakeInterval-time.Since(start))
	}
}

// hold returns the parsed writes if all are well formed and validly signed. The caller passes them
// to release when its request ends.
func (i *intake) hold(encoded [][]byte) ([]*write.Signed, error) {
	defer i.unverifiedCount.Add(-int64(len(encoded)))
	if i.unverifiedCount.Add(int64(len(encoded))) > maxUnverifiedWriteCount {
		return nil, api.Refusef(api.Overloaded, "more than %d writes wait for their signature check", maxUnverifiedWriteCount)
	}
	writes, err := i.verifyRequest(encoded)
	if err != nil {
		return nil, err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, signed := range writes {
		i.verified[getSignaturePrefix(signed.Bytes)] = signed
	}
	return writes, nil
}

// release forgets the writes of a request that has ended.
func (i *intake) release(writes []*write.Signed) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, signed := range writes {
		delete(i.verified, getSignaturePrefix(signed.Bytes))
	}
}

func (i *intake) verifyRequest(encoded [][]byte) ([]*write.Signed, error) {
	request := &intakeRequest{encoded, make(chan []*write.Signed, 1)}
	select {
	case i.requests <- request:
	case <-i.stopped:
	}
	var writes []*write.Signed
	select {
	case writes = <-request.verified:
	case <-i.stopped:
		return nil, api.Refusef(api.Unavailable, "the replica has stopped")
	}
	for index, signed := range writes {
		if signed != nil {
			continue
		}
		_, err := write.Parse(encoded[index])
		if len(encoded[index]) > 0 && encoded[index][0] != write.Version {
			return nil, api.Refusef(api.UpgradeRequired, "write %d: %v", index, err)
		}
		if err != nil {
			return nil, api.Refusef(api.BadRequest, "write %d: %v", index, err)
		}
		return nil, api.Refusef(api.BadRequest, "write %d: the signature is not valid for cluster %s", index, i.clusterID)
	}
	return writes, nil
}

// admit reports whether to forward signed. Anyone can make a key and a valid signature, so writes
// whose key their account lacks under root must not be able to fill the log. A few are forwarded
// all the same: their clients get a proven rejection, or success if the key is newer than root.
func (i *intake) admit(root *Root, signed *write.Signed) (bool, error) {
	key := write.AppendAccountKey(nil, signed.Account)
	value, isFound, err := root.Snapshot.CopyValue(schema.AccountsName, key)
	if err != nil {
		return false, err
	}
	if isFound {
		account, err := write.DecodeAccount(root.Schema, key, value.GetPart(0).Data)
		if err == nil && (!account.Suspended && slices.Contains(account.Keys, signed.PublicKey) || account.RecoveryKey != nil && *account.RecoveryKey == signed.PublicKey) {
			return true, nil
		}
	}
	return i.unauthorized.AllowN(time.Now(), 1+len(signed.Bytes)>>10), nil
}

// verifyBlock is state.VerifyWrites, except that it reuses the result for a write that is held.
func (i *intake) verifyBlock(encoded [][]byte) []*write.Signed {
	writes := make([]*write.Signed, len(encoded))
	unknown := make([][]byte, 0, len(encoded))
	i.mutex.Lock()
	for index, data := range encoded {
		if held := i.verified[getSignaturePrefix(data)]; held != nil && bytes.Equal(held.Bytes, data) {
			writes[index] = held
		} else {
			unknown = append(unknown, data)
		}
	}
	i.mutex.Unlock()
	verified := state.VerifyWrites(unknown, i.verifier)
	for index := range writes {
		if writes[index] == nil {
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
