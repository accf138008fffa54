package cli_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// formatPost returns a line as export prints it.
func formatPost(index int, text string) string {
	return fmt.Sprintf(`{"collection":"posts","id":"p%06d","owner":"u%d","topic":"t","created_at":"2024-03-04T15:05:50.25Z","text":"%s"}`+"\n", index, index%7, text)
}

func listPosts(count int, text string) []string {
	lines := make([]string, count)
	for index := range lines {
		lines[index] = formatPost(index, text)
	}
	return lines
}

// filterLines returns the lines of an export that do or do not contain part.
func filterLines(export, part string, isKept bool) []string {
	return slices.DeleteFunc(slices.Collect(strings.Lines(export)), func(line string) bool { return strings.Contains(line, part) != isKept })
}

func (s *shell) requirePosts(expected []string) {
	s.t.Helper()
	if actual := filterLines(s.run("export $C"), `{"collection":"posts"`, true); !slices.Equal(actual, expected) {
		s.t.Errorf("the cluster has %d posts, expected %d: %.1000s", len(actual), len(expected), cmp.Diff(expected, actual))
	}
}

func TestImportStopsAtABadRecordAndResumesThere(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	lines := listPosts(3000, "text")
	broken := slices.Clone(lines)
	broken[2500] = strings.Replace(lines[2500], "50.25Z", "50", 1)
	s.writeFile("input", strings.Join(broken, ""))
	requireContains(t, s.requireFailure("line 2501", "import $A input"), "created_at", "wrote 2500 documents (lines 1-2500)")
	s.requirePosts(lines[:2500])

	s.writeFile("input", strings.Join(lines, ""))
	requireContains(t, s.run("import $A input"), "wrote 500 documents (lines 2501-3000)")
	s.requirePosts(lines)

	// A change before the position must not be skipped, and the later of two lines with one key wins.
	s.writeFile("input", strings.Join(broken, ""))
	s.requireFailure("line 2501", "import $A input")
	lines[0] = formatPost(0, "last")
	s.writeFile("input", formatPost(0, "first")+strings.Join(lines[1:], "")+lines[0])
	s.requireFailure("pass --restart", "import $A input")
	requireContains(t, s.run("import $A --restart input"), "wrote 3001 documents")
	s.requirePosts(lines)

	s.run("delete $A posts id=p000001")
	requireContains(t, s.requireFailure("line 2: write rejected (key_deleted", "import $A input"), "wrote no document")
}

func TestKilledImportResumes(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	lines := listPosts(30_000, "text")
	// Standard input stays open after 20,000 lines, so the import cannot finish before it is killed.
	command := s.newCommand("import $A --checkpoint progress -")
	input, err := command.StdinPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	_, err = io.WriteString(input, strings.Join(lines[:20_000], ""))
	requireSuccess(t, err)
	s.waitForPosts(1)
	requireSuccess(t, command.Process.Kill())
	_ = command.Wait() // It reports the signal.
	stdout, stderr, err := runCommand(s.newCommand("import $A --checkpoint progress", s.writeFile("input", strings.Join(lines, ""))))
	requireSuccess(t, err)
	requireContains(t, stderr+stdout, "resuming after line", "-30000)")
	s.requirePosts(lines)
}

func TestExportIsAtOneHeightAndImportsAgain(t *testing.T) {
	t.Parallel()
	const retention = time.Second
	source := startShell(t, cluster.InitOptions{Settings: config.Settings{SnapshotRetention: config.Duration(retention)}})
	// The long posts need several pages by their size, the others by their number.
	lines := append(listPosts(1200, strings.Repeat("é", 8000)), listPosts(6000, `\u0000<\n`)[1200:]...)
	source.run("import $A", source.writeFile("input", strings.Join(lines, "")))
	source.run("account create $A ada --out ada.key --role moderator --session s")
	source.run("put $C --key ada.key moderation post=p000002 label=3 --session s")
	source.run("delete $A posts id=p000000 --session s")

	command := source.newCommand("export $C --session s")
	pipe, err := command.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	start := make([]byte, 1)
	_, err = io.ReadFull(pipe, start)
	requireSuccess(t, err)
	// The export now blocks on its pipe while the state changes and its height leaves the window.
	source.run("delete $A posts id=p005999")
	time.Sleep(3 * retention)
	rest, err := io.ReadAll(pipe)
	requireSuccess(t, err)
	requireSuccess(t, command.Wait())
	exported := string(start) + string(rest)
	if posts := filterLines(exported, `{"collection":"posts"`, true); !slices.Equal(posts, lines[1:]) {
		t.Fatalf("the export has %d posts, expected the %d of its start", len(posts), len(lines)-1)
	}

	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err = io.WriteString(writer, exported)
	requireSuccess(t, err)
	requireSuccess(t, writer.Close())
	target := startShell(t, cluster.InitOptions{Replicas: 1})
	target.run("import $A", target.writeFile("export.gz", compressed.String()))
	const admin = `"owner":"admin"`
	if !slices.Equal(filterLines(target.run("export $C"), admin, false), filterLines(exported, admin, false)) {
		t.Error("the second cluster's export differs from the first's")
	}
	target.run("put $C moderation post=p000003 label=1 --key", filepath.Join(source.directory, "ada.key"))
	target.requireFailure("key_deleted", "put $A posts id=p000000 owner=u topic=t text=again")
}
