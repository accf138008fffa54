package failover_test

import (
	"testing"
	"testing/synctest"
)

// A large request has at most five pending attempts, and a silent endpoint never ends its attempt.
func TestKnownIssueFiveSilentEndpointsFailALargeRequest(t *testing.T) {
	t.Parallel()
	for silentCount, isSuccessExpected := range map[int]bool{4: true, 5: false} {
		v := &vector{Calls: []*scriptedCall{{RequestBytes: 85_000}}, Rules: []*scriptRule{
			{Endpoints: []int{0, 1, 2, 3, 4}[:silentCount], Reply: "silence"},
			{Reply: "valid", DelayMS: 211},
		}}
		v.Options.EndpointCount = 12
		if synctest.Test(t, v.run); (v.Outcomes[0].Result == "success") != isSuccessExpected {
			t.Errorf("with %d silent endpoints of 12, the result is %q, expected success to be %t", silentCount, v.Outcomes[0].Result, isSuccessExpected)
		}
	}
}
