package history

import (
	"fmt"
	"slices"
)

// Overload holds the rates of one replica in several overloads, in feeds per second.
type Overload struct {
	Phases []OverloadPhase `json:"phases"`
	// Capacities are measured before each phase and after the last.
	Capacities []float64 `json:"capacities"`
	// ReferenceCapacities are measured just before those, on a replica that is not overloaded.
	ReferenceCapacities []float64 `json:"reference_capacities"`
	// ElectionCount is the number of terms that began during the fault.
	ElectionCount int `json:"election_count"`
}

// OverloadPhase holds the rates of one uninterrupted overload.
type OverloadPhase struct {
	// Sent is below the arrival rate of three times the capacity while the replica holds every connection.
	Sent    float64 `json:"sent"`
	Goodput float64 `json:"goodput"`
	// Refused is the rate of typed refusals, and Failed that of requests without a response, such as refused connections.
	Refused float64 `json:"refused"`
	Failed  float64 `json:"failed"`
}

// computeRatios divides the mean goodput by the mean capacity, and the lowest goodput by the lowest
// capacity. Each divisor is the greater of the two replicas'.
func (o *Overload) computeRatios() (mean, lowest float64) {
	if len(o.Phases) == 0 || len(o.Capacities) == 0 || len(o.ReferenceCapacities) == 0 {
		return 0, 0
	}
	var goodputs []float64
	for _, phase := range o.Phases {
		goodputs = append(goodputs, phase.Goodput)
	}
	return computeMean(goodputs) / max(computeMean(o.Capacities), computeMean(o.ReferenceCapacities)),
		slices.Min(goodputs) / max(slices.Min(o.Capacities), slices.Min(o.ReferenceCapacities))
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value
	}
	return mean / float64(len(values))
}

// String returns the ratios, and then every rate.
func (o *Overload) String() string {
	mean, lowest := o.computeRatios()
	return fmt.Sprintf("mean goodput %.0f%% of the mean capacity, lowest %.0f%% of the lowest, %d elections; capacities %.0f, of the reference %.0f; {sent goodput refused failed} %.0f",
		100*mean, 100*lowest, o.ElectionCount, o.Capacities, o.ReferenceCapacities, o.Phases)
}

// checkOverload requires both ratios to reach minGoodputRatio. At a constant capacity, each phase must therefore reach it.
func (c *checker) checkOverload() {
	for _, fault := range c.Faults {
		overload := fault.Overload
		if overload == nil {
			continue
		}
		c.report.Overloads = append(c.report.Overloads, overload)
		if isSufficient := min(overload.computeRatios()) >= minGoodputRatio; !isSufficient || overload.ElectionCount > 0 {
			c.addViolation(RuleOverload, fault.Start, fault.End, "expected a goodput of at least %.0f%% and no election: %v", 100*minGoodputRatio, overload)
		}
	}
}
