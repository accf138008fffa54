package main

import (
	"bytes"
	"os"
	"testing"
)

func TestCommittedAssemblyIsCurrent(t *testing.T) {
	committed, err := os.ReadFile("../kernel_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(committed, generateAssembly()) {
		t.Fatal("kernel_amd64.s differs from the generator's output: run go generate ./internal/verify/batchsha")
	}
}
