// Package simulation tests the replication layer in simulated time. It runs the
// real consensus core, Raft log, relay router and certifier of every replica on
// one goroutine. A seed determines the whole schedule.
//
// The package consists of tests only. docs/replication.md lists its flags.
package simulation
