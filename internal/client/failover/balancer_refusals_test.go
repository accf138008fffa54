package failover_test

import (
	"testing"
	"testing/synctest"
)

// The one endpoint is a load balancer. A client cannot tell its replicas apart, so eight requests can all miss the one that would answer.
func TestKnownIssueRefusalsBehindALoadBalancerHideAnAnsweringReplica(t *testing.T) {
	t.Parallel()
	for refusalCount, expected := range map[int]string{7: "success", 8: "refused"} {
		v := &vector{Calls: []*scriptedCall{{}}, Rules: []*scriptRule{{Count: refusalCount, Reply: "bad_request", DelayMS: 11}, {Reply: "valid", DelayMS: 11}}}
		v.Options.EndpointCount = 1
		if synctest.Test(t, v.run); v.Outcomes[0].Result != expected {
			t.Errorf("after %d refusals, the result is %q, expected %q", refusalCount, v.Outcomes[0].Result, expected)
		}
	}
}
