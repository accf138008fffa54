package cli_test

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

const uniqueHandleSchema = `{"version": 1, "collections": [{"name": "users", "primary_key": ["id"], "write": {"owner_field": "id"},
	"fields": [{"name": "id", "type": "string", "max_bytes": 64}, {"name": "handle", "type": "string", "max_bytes": 64}],
	"indexes": [{"name": "by_handle", "fields": ["handle"], "unique": true}]}]}`

func formatUser(id, handle string) string {
	return fmt.Sprintf(`{"collection":"users","id":%q,"handle":%q}`+"\n", id, handle)
}

func (s *shell) restoreBackup() {
	s.cluster.Kill()
	requireSuccess(s.t, os.RemoveAll(s.cluster.Replicas[0].DataDirectory()))
	s.run("restore backup --dir", s.cluster.Directory)
	clustertest.StartAll(s.t, s.cluster)
}

func TestImportStartsOverAfterARestore(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	lines := listPosts(20, "text")
	s.run("backup backup --dir", s.cluster.Directory)
	s.requireFailure("line 11", "import $A", s.writeFile("input", strings.Join(lines[:10], "")+"{bad\n"))
	s.restoreBackup()
	requireContains(t, s.run("import $A", s.writeFile("input", strings.Join(lines, ""))), "lines 1-20")
	s.requirePosts(lines)
}

func TestPositionPassesCheckAndStaysOutOfAStagingCluster(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	s.requireFailure("(lines 1-1)", "import $A", s.writeFile("input", formatUsers("a=1")+"{bad\n"))
	s.run("backup backup --dir", s.cluster.Directory)
	s.cluster.Kill()
	s.run("check --dir", s.cluster.Directory)
	s.run("cluster init --dir staging --replicas 1 --memory 512MiB --backup backup --backup-members", filepath.Join(s.cluster.Replicas[0].Directory, "members.json"))
	var err error
	s.cluster, err = cluster.Open(filepath.Join(s.directory, "staging"), cluster.StartOptions{Executable: clustertest.GetExecutable(t)})
	requireSuccess(t, err)
	t.Cleanup(s.cluster.Kill)
	clustertest.StartAll(t, s.cluster)
	s.requireFailure("no unfinished import", "import $A --abandon input")
	requireContains(t, s.run("export $C"), formatUsers("a=1"))
}

// pipedImport is a running import of standard input.
type pipedImport struct {
	t       *testing.T
	command *exec.Cmd
	input   io.WriteCloser
	output  strings.Builder
}

func (s *shell) startPipedImport(flags string) *pipedImport {
	importer := &pipedImport{t: s.t, command: s.newCommand("import $A - " + flags)}
	importer.command.Stdout, importer.command.Stderr = &importer.output, &importer.output
	var err error
	importer.input, err = importer.command.StdinPipe()
	requireSuccess(s.t, err)
	requireSuccess(s.t, importer.command.Start())
	return importer
}

func (p *pipedImport) writeLines(lines []string) {
	_, err := io.WriteString(p.input, strings.Join(lines, ""))
	requireSuccess(p.t, err)
}

// finish ends the input, and returns the command's output.
func (p *pipedImport) finish() (string, error) {
	requireSuccess(p.t, p.input.Close())
	err := p.command.Wait()
	return p.output.String(), err
}

func (p *pipedImport) requireFailure(expected string) {
	p.t.Helper()
	if output, err := p.finish(); err == nil || !strings.Contains(output, expected) {
		p.t.Fatalf("the import ended with %v and %q, expected an error with %q", err, output, expected)
	}
}

func TestRestoreDuringAnImportFailsItAndRevertsItsPosition(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ backedUpCount, lostCount int }{
		"backup before the import": {0, 30},
		"backup during the import": {10, 30},
		"lines after the restore":  {10, 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startShell(t, cluster.InitOptions{Replicas: 1})
			lines := listPosts(30, "text")
			importer := s.startPipedImport("")
			importer.writeLines(lines[:test.backedUpCount])
			s.waitForPosts(test.backedUpCount)
			s.run("backup backup --dir", s.cluster.Directory)
			importer.writeLines(lines[test.backedUpCount:test.lostCount])
			s.waitForPosts(test.lostCount)
			s.restoreBackup()
			importer.writeLines(lines[test.lostCount:])
			importer.requireFailure("restored during the import")
			s.requirePosts(lines[:test.backedUpCount])

			importer = s.startPipedImport("")
			importer.writeLines(lines)
			output, err := importer.finish()
			requireSuccess(t, err)
			requireContains(t, output, fmt.Sprintf("(lines %d-30)", test.backedUpCount+1))
			s.requirePosts(lines)
		})
	}
}

func TestSecondRunOfAnImportStopsTheFirst(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	lines := listPosts(30, "text")
	first := s.startPipedImport("--checkpoint input")
	first.writeLines(lines[:10])
	s.waitForPosts(10)
	// Other content under the same name leaves the first run alone.
	s.requireFailure("pass --restart", "import $A", s.writeFile("input", strings.Join(listPosts(30, "other"), "")))
	first.writeLines(lines[10:15])
	s.waitForPosts(15)
	s.requireFailure("(lines 16-20)", "import $A", s.writeFile("input", strings.Join(lines[:20], "")+"{bad\n"))
	first.writeLines(listPosts(30, "late")[15:])
	first.requireFailure("another run has taken over")
	s.requirePosts(lines[:20])
}

func TestImportOfAMovedFileResumesUnlessItIsAbandoned(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	s.requireFailure("line 2", "import $A", s.writeFile("input", formatUsers("a=1")+"{bad\n"))
	s.run("update $A users id=a handle=edited")
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, strings.ReplaceAll(formatUsers("a=1 b=2"), "\n", "\r\n"))
	requireSuccess(t, errors.Join(err, writer.Close()))
	requireContains(t, s.run("import $A", s.writeFile("other", formatUsers("c=3 a=edited"))), "(lines 1-2)")
	requireContains(t, s.run("import $A", s.writeFile("moved.gz", compressed.String())), "(lines 2-2)")
	requireContains(t, s.run("export $C"), formatUsers("a=edited b=2"))
	s.requireFailure("no unfinished import", "import $A --abandon input")
	s.requireFailure("no unfinished import", "import $A --abandon moved.gz")

	s.requireFailure("line 2", "import $A input")
	s.run("update $A users id=a handle=edited")
	requireContains(t, s.run("import $A --abandon input"), "its first 1 lines stay written")
	requireContains(t, s.run("import $A moved.gz"), "(lines 1-2)")
}

func TestImportNamesTheLimitOfUnfinishedImports(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	key, err := proofjoin.LoadKey(s.cluster.AdminKeyPath())
	requireSuccess(t, err)
	client, err := proofjoin.Open(s.cluster.ManifestPath(), proofjoin.Options{})
	requireSuccess(t, err)
	defer client.Close()
	var writes [][]write.Operation
	for index := range write.MaxPositionCount {
		writes = append(writes, []write.Operation{write.NewSetPosition(fmt.Sprintf("import-%024x", index), nil, bytes.Repeat([]byte{byte(index)}, write.MaxPositionValueBytes))})
	}
	pendingWrites, err := client.NewSession().SubmitSequence(t.Context(), key, writes...)
	requireSuccess(t, err)
	for _, pending := range pendingWrites {
		_, err := pending.Wait(t.Context())
		requireSuccess(t, err)
	}
	output := s.requireFailure("has 1024 unfinished imports", "import $A", s.writeFile("input", formatUsers("a=1")))
	s.run("import $A --abandon", regexp.MustCompile(`import-\w+`).FindString(output))
	s.run("import $A input")
}

func TestImportRefusesToIgnoreTheCheckpointOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	input := s.writeFile("input", formatUsers("a=1"))
	client, err := proofjoin.Open(s.cluster.ManifestPath(), proofjoin.Options{})
	requireSuccess(t, err)
	defer client.Close()
	hash := sha256.Sum256([]byte(client.ClusterID() + filepath.Join(s.directory, "input")))
	requireSuccess(t, os.Mkdir(filepath.Join(s.directory, "proofjoin"), 0o700))
	for flags, path := range map[string]string{"": fmt.Sprintf("proofjoin/import-%x.json", hash[:12]), "--checkpoint progress": "progress"} {
		s.writeFile(path, `{"version":1,"position":{"line_count":1,"digest":"AA=="},"session":{"version":1}}`)
		s.requireFailure("checkpoint of an unfinished import of an earlier release", "import $A "+flags, input)
		s.run("import $A --restart "+flags, input)
	}
	// Any other file only gives the import its name.
	s.run("import $A --checkpoint", s.cluster.AdminKeyPath(), input)
	s.run("import $A --checkpoint", s.cluster.AdminKeyPath(), input)
}
