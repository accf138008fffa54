//go:build !faultinjection

package main

// hasFaultInjection is set only in the binary that tests build, with the tag "faultinjection".
const hasFaultInjection = false
