// Package workloads holds the bundled workload files. docs/workloads.md specifies their format.
package workloads

import _ "embed" // for go:embed

// Social is the content of social.json, the default workload.
//
//go:embed social.json
var Social string
