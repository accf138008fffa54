package nodestore

import "github.com/proofjoin/proofjoin/internal/store/node"

// evictionPolicy chooses the leaves to evict. Its state is in the bits of node.Stub.Usage other than removedFlag.
type evictionPolicy interface {
	// ShouldEvict is called for each cached leaf in each revolution of the evictor. isUrgent means that memory is running out.
	ShouldEvict(stub *node.Stub, isUrgent bool) bool
}

// creditPolicy is a clock. Above node.UsedFlag, a stub has a credit: the revolutions that its leaf stays without a visit.
// journal/state-store.md compares other policies.
type creditPolicy struct{}

const (
	// Each revolution with a visit, however many, adds creditBytes over the leaf's size. A miss costs one read whatever its
	// size, so small leaves stay longer.
	creditBytes = 48 << 10
	// firstCreditDivisor reduces the first credit, because most leaves from disk are not visited again.
	firstCreditDivisor = 4
	maxCredit          = 32
)

func (creditPolicy) ShouldEvict(stub *node.Stub, isUrgent bool) bool {
	usage := stub.Usage.Load()
	credit, gain := usage&^removedFlag>>1, uint32(max(creditBytes/estimateCachedBytes(stub), 1))
	switch isUsed := usage&node.UsedFlag != 0; {
	case isUsed && credit == 0:
		credit = max(gain/firstCreditDivisor, 1)
	case isUsed:
		credit = min(credit+gain, maxCredit)
	case isUrgent:
		credit /= 4
	default:
		credit = max(credit, 1) - 1
	}
	return stub.Usage.CompareAndSwap(usage, usage&removedFlag|min(credit, maxCredit)<<1) && credit == 0
}
