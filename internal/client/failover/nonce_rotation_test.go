package failover_test

import (
	"slices"
	"testing"
	"testing/synctest"
)

// Endpoint 1 is silent, which the second nonce shows. Two stale answers to a read send the third one there only if it has responded since.
func TestStaleReadSendsNoNonceToASilentEndpoint(t *testing.T) {
	t.Parallel()
	for silenceEndMS, expectedEndpoint := range map[int]int{60_000: 0, 19_000: 1} {
		v := &vector{Rules: []*scriptRule{
			{Endpoints: []int{1}, FromMS: 7000, UntilMS: silenceEndMS, Reply: "silence"},
			{FromMS: 1000, UntilMS: 6000, Count: 2, Reply: "behind", DelayMS: 11},
			{FromMS: 20_000, UntilMS: 26_000, Count: 2, Reply: "behind", DelayMS: 11},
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
			t.Errorf("with a silence until %d ms, the last two nonces start at the endpoints %d and %d, expected 1 and %d", silenceEndMS, second, third, expectedEndpoint)
		}
	}
}
