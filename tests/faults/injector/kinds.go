package injector

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

// overlapSeparator joins the names of faults that hold at the same time.
const overlapSeparator = "/"

// injectFunc starts the fault of r and returns the function that ends it.
type injectFunc func(r *round) (heal func() error, err error)

func getInjectors() map[string]injectFunc {
	injectors := map[string]injectFunc{"overload": injectOverload}
	for _, group := range []map[string]injectFunc{
		getProcessFaults(), getClockFaults(), getNetworkFaults(), getDiskFaults(), getLies(), getBlockTimeLies(), getMembershipFaults(), getHeavyClients(),
		getMaintenanceFaults(), getStoreFaults(), getSyncFaults(),
	} {
		maps.Copy(injectors, group)
	}
	return injectors
}

// ListKinds returns the names of all faults.
func ListKinds() []string { return slices.Sorted(maps.Keys(getInjectors())) }

// ListDefaultKinds adds overlaps that keep a quorum to ListKinds, and omits the overloads. Those exceed the
// capacity that the promises assume, and one needs idle cores for its generator. "slow-steps" does nothing alone.
func ListDefaultKinds() []string {
	return append(
		slices.DeleteFunc(ListKinds(), func(kind string) bool { return strings.HasSuffix(kind, "overload") || kind == "slow-steps" }),
		"kill/lag-all", "kill/heavy-displacing-writes", "partition-minority/empty-disk", "slow-links/member-replace-kill-all",
		"heavy-queries/interrupted-sync", "heavy-slow-downloads/partition-inbound", "heavy-stalled-uploads/member-replace-kill-leader",
		"slow-steps/account-deletion", "account-deletion/empty-disk", "schema-change/account-deletion/kill-all", "schema-change/old-disk", "schema-change/account-deletion/partition-minority",
	)
}

// ExpandKinds replaces each pattern of path.Match by the default kinds that it matches. It keeps any other name.
func ExpandKinds(patterns []string) []string {
	var kinds []string
	for _, pattern := range patterns {
		matches := slices.DeleteFunc(ListDefaultKinds(), func(kind string) bool {
			isMatch, _ := path.Match(pattern, kind) // A malformed pattern is kept, and Run refuses it.
			return !isMatch
		})
		if len(matches) == 0 {
			matches = []string{pattern}
		}
		kinds = append(kinds, matches...)
	}
	return kinds
}

func checkKind(kind string) error {
	for part := range strings.SplitSeq(kind, overlapSeparator) {
		if getInjectors()[part] == nil {
			return fmt.Errorf("fault kind is %q, expected one of %s", part, strings.Join(ListKinds(), ", "))
		}
	}
	return nil
}
