package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/proofjointest"
)

func TestWitnessLinksTheCertificateOfAScreen(t *testing.T) {
	t.Parallel()
	cluster := proofjointest.Start(t, proofjointest.Options{Schema: readFile(t, "schema.json")})
	var certificate strings.Builder
	if err := printCertificate(t.Context(), &certificate, cluster.Session, "u1"); err != nil {
		t.Fatal(err)
	}
	if err := writeSampleData(t.Context(), cluster.Session, cluster.AdminKey); err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "witness", "--cluster", cluster.ManifestPath, "--once", strings.TrimSpace(certificate.String()))
	command.Dir = t.TempDir()
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "belong to one history") {
		t.Errorf("the witness ended with %v and printed %q, expected one history", err, output)
	}
}
