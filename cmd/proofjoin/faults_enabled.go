//go:build faultinjection

package main

const hasFaultInjection = true
