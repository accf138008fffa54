package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// startTwoCopies starts a cluster of one voter and a copy of its directory, and writes both.json, which lists both endpoints.
func startTwoCopies(t *testing.T) (s *shell, endpoints []string) {
	s = newShell(t)
	s.cluster = clustertest.Init(t, cluster.InitOptions{Replicas: 1})
	duplicate := clustertest.Init(t, cluster.InitOptions{Replicas: 1})
	// The copy keeps only its own ports.
	directory := duplicate.Replicas[0].Directory
	settings, err := os.ReadFile(filepath.Join(directory, config.FileName))
	requireSuccess(t, err)
	requireSuccess(t, os.RemoveAll(directory))
	requireSuccess(t, os.CopyFS(directory, os.DirFS(s.cluster.Replicas[0].Directory)))
	requireSuccess(t, os.WriteFile(filepath.Join(directory, config.FileName), settings, 0o600))
	requireSuccess(t, duplicate.Replicas[0].Start())
	clustertest.StartAll(t, s.cluster)
	clustertest.StartAll(t, duplicate)
	both, err := manifest.Load(s.cluster.ManifestPath())
	requireSuccess(t, err)
	other, err := manifest.Load(duplicate.ManifestPath())
	requireSuccess(t, err)
	both.Endpoints = append(both.Endpoints, other.Endpoints...)
	s.writeFile("both.json", string(both.Marshal()))
	return s, both.Endpoints
}

func TestTwoCopiesOfAVoterAreAConflictWithEvidence(t *testing.T) {
	t.Parallel()
	s, endpoints := startTwoCopies(t)
	requireEvidence := func(message string) {
		t.Helper()
		_, certificates, _ := strings.Cut(message, "the certificates are ")
		pair := strings.Fields(certificates)
		if len(pair) != 2 {
			t.Fatalf("the error is %q, expected two certificates", message)
		}
		requireContains(t, s.run("verify-conflict $C", pair...), "have certified two histories")
		s.requireFailure("do not conflict", "verify-conflict $C", pair[0], pair[0])
		s.requireFailure("certificate 2: invalid certificate", "verify-conflict $C", pair[0], pair[1][:len(pair[1])-8]+"00000000")
	}

	if conflict, hasKey := s.runJSON("status $C --json")["conflict"]; !hasKey || conflict != nil {
		t.Errorf("the conflict of one copy is %v, expected null", conflict)
	}
	stdout, stderr, err := runCommand(s.newCommand("status --cluster both.json --json"))
	var status struct{ Conflict *proofjoin.ConflictError }
	requireSuccess(t, json.Unmarshal([]byte(stdout), &status))
	if err == nil || status.Conflict == nil {
		t.Fatalf("status printed %s with the error %v, expected a conflict", stdout, err)
	}
	requireEvidence(stderr)

	// Headers that are two heights apart prove nothing, so a command that starts late can pass.
	s.run("feed $C --topic go --session session.json")
	for attempt := 0; ; attempt++ {
		_, stderr, _ = runCommand(s.newCommand("feed $C --topic go --session session.json --trust-clock --timeout 1s --endpoints " + endpoints[attempt%2]))
		if strings.Contains(stderr, "conflicting certificates") {
			break
		} else if attempt == 50 {
			t.Fatalf("the session has alternated between both copies %d times, expected a conflict", attempt)
		}
	}
	requireEvidence(stderr)
	for _, endpoint := range endpoints {
		s.requireFailure("conflicting certificates", "feed $C --topic go --session session.json --endpoints "+endpoint)
		s.requireFailure("conflicting certificates", "put $A posts id=p1 owner=admin topic=go text=a --session session.json --endpoints "+endpoint)
	}
}

// Headers that are over one height apart, in the order of their timestamps, fit one history. See journal/unfixable-limits.md.
func TestKnownIssueSessionAcceptsTwoHistoriesAtDistantHeights(t *testing.T) {
	t.Parallel()
	s, endpoints := startTwoCopies(t)
	s.run("put $A posts id=p1 owner=admin topic=go text=a --session session.json --endpoints " + endpoints[0])
	query := func(arguments string) map[string]any {
		return s.runJSON("query $C "+arguments, `{"collection": "posts"}`)
	}
	first := query("--session session.json --endpoints " + endpoints[0])
	clustertest.WaitUntil(t, "the other copy has passed the session", func() error {
		if height, minHeight := query("--endpoints " + endpoints[1])["height"].(float64), first["height"].(float64)+5; height < minHeight {
			return fmt.Errorf("its height is %v, expected at least %v", height, minHeight)
		}
		return nil
	})
	second := query("--session session.json --endpoints " + endpoints[1])
	if len(first["page"].([]any)) != 1 || len(second["page"].([]any)) != 0 {
		t.Errorf("the session has read %v and then %v, expected its post and then none", first["page"], second["page"])
	}
}
