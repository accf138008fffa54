package pagestore

// The usage of a page is usedFlag, which each visit sets, and above it a credit: the revolutions of the
// evictor's clock hand that the page stays without a visit. journal/state-store.md compares other policies.
const (
	usedFlag = 1
	// Each revolution with a visit, however many, adds creditBytes over the page's size. A miss costs one
	// read whatever its size, so small pages stay longer.
	creditBytes = 24 << 10
	// firstCreditDivisor reduces the first credit, because most pages from disk are not visited again.
	firstCreditDivisor = 4
	maxCredit          = 32
)

func (p *page) markUsed() {
	if p.usage.Load()&usedFlag == 0 {
		p.usage.Or(usedFlag)
	}
}

// ageUsage is one pass of the clock hand over p, and reports whether p should go. isUrgent spends the credit in a few revolutions.
func (p *page) ageUsage(isUrgent bool) bool {
	usage := p.usage.Load()
	switch credit, gain := usage>>1, max(creditBytes/p.allocatedBytes, 1); {
	case usage&usedFlag != 0 && credit == 0:
		usage = max(gain/firstCreditDivisor, 1)
	case usage&usedFlag != 0:
		usage = credit + gain
	case isUrgent:
		usage = credit / 4
	default:
		usage = max(credit, 1) - 1
	}
	if usage > 0 {
		p.usage.Store(min(usage, maxCredit) << 1)
	}
	return usage == 0
}
