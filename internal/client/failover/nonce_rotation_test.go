package failover_test

import (
	"slices"
	"testing"
	"testing/synctest"
)

// Endpoint 1 is silent, which the second nonce shows. Two stale answers to a read still send the third one there.
func TestKnownIssueStaleReadSendsTheNonceToASilentEndpoint(t *testing.T) {
	t.Parallel()
	for lastReply, expectedEndpoint := range map[string]int{"valid": 0, "behind": 1} {
		v := &vector{Rules: []*scriptRule{
			{Endpoints: []int{1}, Reply: "silence"},
			{FromMS: 1000, UntilMS: 6000, Count: 2, Reply: "behind", DelayMS: 11},
			{FromMS: 20_000, UntilMS: 26_000, Count: 2, Reply: lastReply, DelayMS: 11},
			{Reply: "valid", DelayMS: 11},
		}, Calls: []*scriptedCall{
			{Class: "background", MeasuresTime: true}, {StartMS: 1000},
			{StartMS: 12_000, Class: "background", MeasuresTime: true}, {StartMS: 20_000},
			{StartMS: 31_000, Class: "background", MeasuresTime: true},
		}}
		v.Options.EndpointCount = 2
		synctest.Test(t, v.run)
		getFirstEndpoint := func(callIndex int) int {
			return v.Attempts[slices.IndexFunc(v.Attempts, func(a *attemptTrace) bool { return a.Call == callIndex })].Endpoint
		}
		if second, third := getFirstEndpoint(2), getFirstEndpoint(4); second != 1 || third != expectedEndpoint {
			t.Errorf("after the reply %q, the last two nonces start at the endpoints %d and %d, expected 1 and %d", lastReply, second, third, expectedEndpoint)
		}
	}
}
