package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	pj "github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestScreensOnRunningCluster(t *testing.T) {

	running := clustertest.Start(t, cluster.InitOptions{SchemaJSON: readFile(t, "schema.json")})
	client, _ := clustertest.OpenClient(t, running, pj.Options{})
	session := client.NewSession()
	if err := writeSampleData(t.Context(), session, running.AdminKeyPath()); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	if err := printScreens(t.Context(), &output, session, "u1"); err != nil {
		t.Fatal(err)
	}
	actual := regexp.MustCompile(` \(height .*`).ReplaceAllString(output.String(), "")
	if difference := cmp.Diff(string(readFile(t, "testdata/screens.txt")), actual); difference != "" {
		t.Errorf("screens differ (-expected +actual):\n%s", difference)
	}

	mostLiked, err := pj.ParseQuery(readFile(t, "most_liked.json"))
	if err != nil {
		t.Fatal(err)
	}
	result, err := session.Query(t.Context(), mostLiked.Bind("topic", "sailing"))
	if err != nil || result.Page().Len() != 2 || result.Page().At(0).GetString("id") != "p01" {
		t.Fatalf("most_liked.json gives %+v and the error %v, expected p01 and one more post", result, err)
	}
}
