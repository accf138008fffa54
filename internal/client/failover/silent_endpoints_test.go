package failover_test

import (
	"testing"
	"testing/synctest"
)

// A silent endpoint never ends its attempt, so the limit on the pending attempts of a large request must exceed a minority.
func TestSilentMinorityFailsNoLargeRequest(t *testing.T) {
	t.Parallel()
	for _, silentCount := range []int{4, 5, 7} {
		v := &vector{Calls: []*scriptedCall{{RequestBytes: 85_000}}, Rules: []*scriptRule{
			{Endpoints: []int{0, 1, 2, 3, 4, 5, 6}[:silentCount], Reply: "silence"},
			{Reply: "valid", DelayMS: 211},
		}}
		v.Options.EndpointCount = 2*silentCount + 2
		if synctest.Test(t, v.run); v.Outcomes[0].Result != "success" {
			t.Errorf("with %d silent endpoints of %d, the result is %q, expected success", silentCount, v.Options.EndpointCount, v.Outcomes[0].Result)
		}
	}
}

// Each faulty endpoint acknowledges the upload just before its transfer deadline, and then trickles a false receipt.
func TestLateAcknowledgmentsOfAMinorityFailNoUpload(t *testing.T) {
	t.Parallel()
	faultyEndpoints := []int{0, 1, 2, 3, 4, 5, 6}
	v := &vector{Calls: []*scriptedCall{{Class: "write", UploadBytes: 1_000_000}}, Rules: []*scriptRule{
		{Endpoints: []int{0}, Step: "upload", Reply: "valid", DelayMS: 4999},
		{Endpoints: faultyEndpoints, Step: "upload", Reply: "valid", DelayMS: 249},
		{Endpoints: faultyEndpoints, Reply: "invalid", ChunkCount: 1000, ChunkMS: 21},
		{Step: "upload", Reply: "valid", DelayMS: 53, Forwards: true},
		{Reply: "valid", DelayMS: 211, AfterForward: true},
		{Reply: "silence"},
	}}
	v.Options.EndpointCount = 15
	if synctest.Test(t, v.run); v.Outcomes[0].Result != "success" {
		t.Errorf("the call failed, expected success: %s", v.encode())
	}
}
