package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	pj "github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/proofjointest"
)

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func checkScreens(t *testing.T, querier pj.Querier) {
	t.Helper()
	var output strings.Builder
	if err := printScreens(t.Context(), &output, querier, "u1"); err != nil {
		t.Fatal(err)
	}
	actual := regexp.MustCompile(` \(height .*`).ReplaceAllString(output.String(), "")
	if difference := cmp.Diff(string(readFile(t, "testdata/screens.txt")), actual); difference != "" {
		t.Errorf("screens differ (-expected +actual):\n%s", difference)
	}
}

func TestScreensOnRunningCluster(t *testing.T) {
	cluster := proofjointest.Start(t, proofjointest.Options{Schema: readFile(t, "schema.json")})
	session := cluster.Session
	if err := writeSampleData(t.Context(), session, cluster.AdminKey); err != nil {
		t.Fatal(err)
	}
	checkScreens(t, session)

	mostLiked, err := pj.ParseQuery(readFile(t, "most_liked.json"))
	if err != nil {
		t.Fatal(err)
	}
	result, err := session.Query(t.Context(), mostLiked.Bind("topic", "sailing"))
	if err != nil || result.Page().Len() != 2 || result.Page().At(0).GetString("id") != "p01" {
		t.Fatalf("most_liked.json gives %+v and the error %v, expected p01 and one more post", result, err)
	}
}
