package operations

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestAlertRulesPassTheirUnitTests(t *testing.T) {
	t.Parallel()
	executable, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool is not installed")
	}
	for _, arguments := range [][]string{{"check", "rules", "../../deploy/alerts.yml"}, {"test", "rules", "../../deploy/alerts_test.yml"}} {
		if output, err := exec.Command(executable, arguments...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", arguments, err, output)
		}
	}
}

func TestReplicaHasTheMetricsOfTheAlertsAndTheDashboard(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	sendRequest(t, http.MethodPost, f.getEndpoint(0)+api.QueryPath, strings.NewReader("malformed")) // A series of refusals starts with its first.
	adminURL, err := f.Replicas[0].AdminURL()
	requireNoError(t, err)
	metrics := string(sendRequest(t, http.MethodGet, adminURL+"/metrics", nil).body)
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	requireNoError(t, err)
	requireContains(t, string(alerts), `code="`+api.Overloaded.String()+`"`)
	requireContains(t, metrics, `proofjoin_block_certification_seconds_bucket{le="3"}`) // The threshold of ProofjoinSlowCertification.
	dashboard, err := os.ReadFile("../../deploy/dashboard.json")
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(dashboard, new(any)))
	for _, content := range [][]byte{alerts, dashboard} {
		names := regexp.MustCompile(`\b(proofjoin|process|go)_\w+`).FindAllString(string(content), -1)
		if len(names) == 0 {
			t.Error("a file names no metric, expected some")
		}
		for _, name := range names {
			if runtime.GOOS != "linux" && strings.HasPrefix(name, "process_") {
				continue // Elsewhere, some of these need cgo.
			}
			if !strings.Contains(metrics, "\n"+name+" ") && !strings.Contains(metrics, "\n"+name+"{") {
				t.Errorf("/metrics has no series %s", name)
			}
		}
	}
}
