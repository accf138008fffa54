package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// tutorialBlock matches a shell block, and the block of its expected output if one follows.
var tutorialBlock = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?")

// The shell blocks of docs/tutorial.md run in one shell. Each must succeed and print the lines that the page shows for it.
func TestTutorialRunsAsWritten(t *testing.T) {
	if testing.Short() {
		t.Skip("links two programs")
	}
	t.Parallel()
	// The tutorial installs its own binary. This call only takes the lock that a test with a cluster must hold.
	clustertest.GetExecutable(t)

	repositoryRoot := filepath.Join("..", "..")
	page, err := os.ReadFile(filepath.Join(repositoryRoot, "docs", "tutorial.md"))
	requireSuccess(t, err)
	blocks := tutorialBlock.FindAllStringSubmatch(string(page), -1)
	if len(blocks) == 0 {
		t.Fatal("docs/tutorial.md has no shell block")
	}
	const separator = "END-OF-BLOCK"
	var script strings.Builder
	for _, block := range blocks {
		script.WriteString(block[1] + "echo " + separator + "\n")
	}

	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script.String())
	command.Dir = repositoryRoot
	command.Env = append(os.Environ(), "TMPDIR="+directory, "GOBIN="+directory, "PATH="+directory+":"+os.Getenv("PATH"))
	// A failed block leaves "cluster up" running in the process group of the shell. On SIGTERM it stops its replicas.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	output, err := command.CombinedOutput()
	if err != nil {
		if command.Process != nil {
			_ = syscall.Kill(-command.Process.Pid, syscall.SIGTERM)
		}
		t.Fatalf("the tutorial failed: %v\n%s", err, output)
	}

	blockOutputs := strings.Split(string(output), separator)
	for index, block := range blocks {
		if !compileOutputPattern(block[2]).MatchString(blockOutputs[index]) {
			t.Errorf("the block\n%s\nprinted\n%s\nexpected\n%s", block[1], blockOutputs[index], block[2])
		}
	}
}

// compileOutputPattern matches an output that has the lines of expected in their order, with any text for "...".
func compileOutputPattern(expected string) *regexp.Regexp {
	wildcards := strings.NewReplacer(regexp.QuoteMeta("..."), ".*", "\n", ".*")
	return regexp.MustCompile("(?s)" + wildcards.Replace(regexp.QuoteMeta(expected)))
}
