//go:build !linux && !darwin

package suspend

// NewSystemMeter returns nil, because the platform has no second clock or needs none.
func NewSystemMeter() *Meter { return nil }
