package proofjoin

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/client/suspend"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

func TestDefaultClockHasTheSystemsSuspensionMeter(t *testing.T) {
	client, err := newClient(manifest.New(certificate.ClusterID{7}, certificatetest.NewVoters(t, 0, 1).Set, []string{"http://r0"}), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if actual, expected := client.suspension != nil, suspend.NewSystemMeter() != nil; actual != expected {
		t.Errorf("the client has a meter: %t, expected %t", actual, expected)
	}
}
