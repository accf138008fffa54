//go:build !linux

package main

import "io"

// unblockCrashOutput returns log. Only Linux can open a pipe again.
func unblockCrashOutput(log io.Writer) io.Writer { return log }
