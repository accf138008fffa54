package failover_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
)

// The TypeScript SDK runs the scenarios of the first sharedSeedCount seeds, from sharedScenarioPath.
const (
	sharedScenarioPath = "../../../tests/conformance/transport_minorities.jsonl"
	sharedSeedCount    = 100
	minoritySeedCount  = 3000
)

// newFaultyRule returns a reply that an endpoint can send without a proof, after a random time or in a trickle.
func newFaultyRule(random *rand.Rand, endpointIndex int, step string, call *scriptedCall) *scriptRule {
	replies := []string{"silence", "network_error", "bad_request", "lagging", "overloaded", "unavailable", "behind", "invalid"}
	switch {
	case step == "upload":
		replies = append(replies[:6], "valid", "valid", "valid", "valid", "valid", "valid")
	case call.Class == "write":
		replies = append(replies, "pending")
	case call.Class == "":
		replies = append(replies, "outdated")
	}
	rule := &scriptRule{Endpoints: []int{endpointIndex}, Step: step, Reply: replies[random.IntN(len(replies))]}
	durationMS := 1 + random.IntN([]int{10, 1000, 5000, 20_000}[random.IntN(4)])
	if random.IntN(2) == 0 {
		rule.DelayMS = durationMS
	} else {
		rule.ChunkMS = 100 + random.IntN(390)
		rule.ChunkCount = durationMS / rule.ChunkMS
	}
	return rule
}

// newMinorityScenario returns one call of a new client, whose first 1 to 7 endpoints are the greatest minority and faulty.
// The other endpoints answer in 2.1% of the timeout.
func newMinorityScenario(seed uint64) *vector {
	random := rand.New(rand.NewPCG(seed, 0))
	calls := []*scriptedCall{
		{}, {RequestBytes: 85_000}, {Class: "background", MeasuresTime: true},
		{Class: "write"}, {Class: "write", UploadBytes: 20_000}, {Class: "write", UploadBytes: 60_000}, {Class: "write", UploadBytes: 1_000_000},
	}
	call, faultyCount := calls[random.IntN(len(calls))], 1+random.IntN(7)
	v := &vector{Description: fmt.Sprint("seed ", seed), Calls: []*scriptedCall{call}}
	v.Options.EndpointCount = 2*faultyCount + 1 + random.IntN(2)
	v.Options.TimeoutMS = []int{1000, 2000, 5000, 10_000, 10_000, 30_000}[random.IntN(6)]
	steps := []string{"wait"}
	if call.UploadBytes > 0 {
		steps = append(steps, "upload")
	}
	for endpointIndex := range faultyCount {
		for _, step := range steps {
			first := newFaultyRule(random, endpointIndex, step, call)
			first.Count = 1
			v.Rules = append(v.Rules, first, newFaultyRule(random, endpointIndex, step, call))
		}
	}
	v.Rules = append(v.Rules,
		&scriptRule{Step: "upload", Reply: "valid", DelayMS: 53 * v.Options.TimeoutMS / 10_000, Forwards: true},
		&scriptRule{Reply: "valid", DelayMS: 211 * v.Options.TimeoutMS / 10_000, AfterForward: call.UploadBytes > 0},
		&scriptRule{Reply: "pending", DelayMS: 3000})
	return v
}

// It tests the invariant of docs/spec/transport.md.
func TestNoMinorityOfEndpointsFailsACall(t *testing.T) {
	t.Parallel()
	var shared bytes.Buffer
	failureCount := 0
	for seed := range uint64(minoritySeedCount) {
		v := newMinorityScenario(seed)
		if seed < sharedSeedCount {
			_ = json.NewEncoder(&shared).Encode(v) // Each field has a JSON form.
		}
		if synctest.Test(t, v.run); v.Outcomes[0].Result != "success" {
			if failureCount++; failureCount <= 3 {
				t.Log(v.encode())
			}
		}
	}
	if failureCount > 0 {
		t.Errorf("%d of %d calls failed, expected 0", failureCount, minoritySeedCount)
	}
	if *updatesVectors {
		if err := os.WriteFile(sharedScenarioPath, shared.Bytes(), 0o644); err != nil {
			t.Error(err)
		}
	} else if stored, err := os.ReadFile(sharedScenarioPath); !bytes.Equal(stored, shared.Bytes()) {
		t.Errorf("%s differs from the generated scenarios, with error %v; run the test with -update", sharedScenarioPath, err)
	}
}
