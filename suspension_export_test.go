package proofjoin

import "github.com/proofjoin/proofjoin/internal/client/suspend"

// SetSuspensionMeter replaces the meter of a client that has made no call.
func (c *Client) SetSuspensionMeter(meter *suspend.Meter) { c.suspension = meter }

// HasSuspensionMeter reports whether the client measures suspensions.
func (c *Client) HasSuspensionMeter() bool { return c.suspension != nil }
