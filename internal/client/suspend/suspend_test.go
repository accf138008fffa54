package suspend_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/suspend"
)

func TestMeterCountsSuspensionsAndNoDelayBetweenReadings(t *testing.T) {
	const maxDelay, earlierSuspensions = time.Millisecond, time.Hour
	random := rand.New(rand.NewPCG(1, 2))
	var awake, suspended, previous time.Duration
	readAwake := func() time.Duration {
		awake += time.Duration(random.Int64N(int64(maxDelay)))
		return awake
	}
	meter := suspend.NewMeter(suspend.Clocks{ReadAwake: readAwake, ReadContinuous: func() time.Duration { return readAwake() + earlierSuspensions + suspended }})
	for index := range 1000 {
		if index%100 == 99 {
			suspended += time.Minute
		}
		meter.Update()
		measured := meter.GetSuspendedTime()
		if minimum := max(previous, suspended-2*maxDelay); measured < minimum || measured > suspended {
			t.Fatalf("reading %d is %v, expected %v to %v", index, measured, minimum, suspended)
		}
		previous = measured
	}
}

func TestSystemMeterIsZeroWithoutASuspension(t *testing.T) {
	meter := suspend.NewSystemMeter()
	for range 10_000 {
		meter.Update()
		if measured := meter.GetSuspendedTime(); measured != 0 {
			t.Fatalf("the suspended time is %v, expected 0", measured)
		}
	}
}

func BenchmarkUpdate(b *testing.B) {
	meter := suspend.NewSystemMeter()
	for b.Loop() {
		meter.Update()
	}
}
