// Package cli_test runs the proofjoin binary and the Go SDK against clusters of real processes.
package cli_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// shell runs commands in a directory of its own, which is also their temporary and cache directory.
type shell struct {
	t         *testing.T
	directory string
	cluster   *cluster.Cluster
}

func newShell(t *testing.T) *shell { return &shell{t: t, directory: t.TempDir()} }

// startShell also starts a cluster, for which "$C" stands in a command line, and "$A" for its admin.
func startShell(t *testing.T, options cluster.InitOptions) *shell {
	s := newShell(t)
	s.cluster = clustertest.Start(t, options)
	return s
}

// newCommand splits line at spaces, and appends the remaining arguments as they are.
func (s *shell) newCommand(line string, verbatim ...string) *exec.Cmd {
	var arguments []string
	for _, word := range strings.Fields(line) {
		switch word {
		case "$C":
			arguments = append(arguments, "--cluster", s.cluster.ManifestPath())
		case "$A":
			arguments = append(arguments, "--cluster", s.cluster.ManifestPath(), "--key", s.cluster.AdminKeyPath())
		default:
			arguments = append(arguments, word)
		}
	}
	command := exec.CommandContext(s.t.Context(), clustertest.GetExecutable(s.t), append(arguments, verbatim...)...)
	command.Dir = s.directory
	command.Env = append(command.Environ(), "TMPDIR="+s.directory, "HOME="+s.directory, "XDG_CACHE_HOME="+s.directory)
	return command
}

func runCommand(command *exec.Cmd) (stdout, stderr string, err error) {
	var output, errorOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &errorOutput
	err = command.Run()
	return output.String(), errorOutput.String(), err
}

// run returns the standard output of a command that must succeed.
func (s *shell) run(line string, verbatim ...string) string {
	s.t.Helper()
	stdout, stderr, err := runCommand(s.newCommand(line, verbatim...))
	if err != nil {
		s.t.Fatalf("%s %q: %v\n%s", line, verbatim, err, stderr)
	}
	return stdout
}

func (s *shell) runJSON(line string, verbatim ...string) (object map[string]any) {
	s.t.Helper()
	if err := json.Unmarshal([]byte(s.run(line, verbatim...)), &object); err != nil {
		s.t.Fatalf("%s: %v", line, err)
	}
	return object
}

// requireFailure returns the standard error of a command that must exit with status 1 and mention expected.
func (s *shell) requireFailure(expected, line string, verbatim ...string) string {
	s.t.Helper()
	command := s.newCommand(line, verbatim...)
	stdout, stderr, _ := runCommand(command)
	if status := command.ProcessState.ExitCode(); status != 1 || stdout != "" || !strings.Contains(stderr, expected) {
		s.t.Errorf("%s %q: status %d with output %q and error %q, expected status 1 and an error with %q", line, verbatim, status, stdout, stderr, expected)
	}
	return stderr
}

func (s *shell) writeFile(name, content string) string {
	s.t.Helper()
	path := filepath.Join(s.directory, name)
	requireSuccess(s.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireContains(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			t.Errorf("%q is missing from:\n%.2000s", part, text)
		}
	}
}
