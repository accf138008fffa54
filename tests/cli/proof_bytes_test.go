package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestProofBytesOfEqualBodiesAreNotNegative(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	var input strings.Builder
	for index := range 50 {
		fmt.Fprintf(&input, `{"collection":"posts","id":"%d","owner":"a","topic":"go","created_at":"2020-01-01T00:00:00Z","text":%q}`+"\n", index, strings.Repeat("x", 250))
	}
	s.run("import $A", s.writeFile("input", input.String()))
	if result := s.runJSON("query $C", `{"collection": "posts", "limit": 50}`); result["proof_bytes"].(float64) < 0 {
		t.Errorf("proof_bytes is %v, expected at least 0", result["proof_bytes"])
	}
}
