package cli_test

import (
	"bufio"
	"os"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// startEndless starts a command that prints lines until it is interrupted, and must then succeed.
func (s *shell) startEndless(line string) (readLine func() string, interrupt func()) {
	s.t.Helper()
	command := s.newCommand(line)
	output, err := command.StdoutPipe()
	requireSuccess(s.t, err)
	requireSuccess(s.t, command.Start())
	lines := bufio.NewReader(output)
	readLine = func() string {
		text, err := lines.ReadString('\n')
		requireSuccess(s.t, err)
		return text
	}
	return readLine, func() {
		requireSuccess(s.t, command.Process.Signal(os.Interrupt))
		requireSuccess(s.t, command.Wait())
	}
}

func TestChangesResumeFromAPositionFileAndFollow(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	s.run("put $A posts", `{"id": "a", "owner": "ann", "topic": "t", "text": "first"}`)
	requireContains(t, s.run("changes $C --after 0 --position-file saved"), `"kind":"put","collection":"posts","key":{"id":"a"},"document":{`, `"text":"first"`)
	if output := s.run("changes $C --after 0 --position-file saved"); output != "" {
		t.Fatalf("the resumed command printed %q, expected nothing", output)
	}

	readChange, interruptChanges := s.startEndless("changes $C --position-file saved --follow --keys-only --collection posts")
	readFeed, interruptFeed := s.startEndless("feed $C --topic t --json --watch")
	requireContains(t, readFeed(), `"text":"first"`)
	s.run("delete $A --takedown posts", `{"id": "a"}`)
	requireContains(t, readChange(), `"kind":"takedown","collection":"posts","key":{"id":"a"}}`)
	requireContains(t, readFeed(), `"posts":[]`)
	interruptChanges()
	interruptFeed()
	if output := s.run("changes $C"); strings.Count(output, "\n") != 2 || strings.Contains(output, "first") {
		t.Fatalf("the stream is %q, expected two changes without the text", output)
	}

	s.requireFailure(`unknown collection \"post\"`, "changes $C --collection post")
	s.requireFailure(`unknown collection \"post\"`, "changes $C --position-file saved --collection post")
	s.requireFailure("expected a height, or a position", "changes $C --after yesterday")
	requireContains(t, s.run("changes $C --position-file "+s.writeFile("edited", "\ufeff0\r\n")), `"kind":"put"`)
	s.requireFailure("no such file", "changes $C --position-file missing/saved")
	s.requireFailure("is empty", "changes $C --position-file "+s.writeFile("empty", ""))
}
