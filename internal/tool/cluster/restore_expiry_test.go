package cluster

import (
	"testing"
	"time"
)

func TestWriteExpiryTimeCountsFromTheRestoreOfTheFirstHost(t *testing.T) {
	now := time.Now()
	for heightAge, expected := range map[time.Duration]time.Duration{
		0:           writeExpiryDelay,
		time.Minute: writeExpiryDelay - time.Minute,
		-time.Hour:  writeExpiryDelay,
	} {
		if delay := getWriteExpiryTime(uint64(now.Add(-heightAge).UnixMilli()), now).Sub(now); delay != expected {
			t.Errorf("the delay for a height from %v ago is %v, expected %v", heightAge, delay, expected)
		}
	}
}
