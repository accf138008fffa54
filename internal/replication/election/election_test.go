package election

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

const (
	tickInterval   = 20 * time.Millisecond
	appendInterval = 100 * time.Millisecond
)

var (
	kindNames   = []string{"append", "heartbeat", "pre-vote", "vote", "pre-vote-response", "vote-response", "nomination", "transfer"}
	actionNames = []string{"ignore", "deliver", "campaign", "nominate", "repeat"}
)

// script runs the Machine of replica 0, and changes its role as the library would.
type script struct {
	machine *Machine
	view    View
	// stream, unless nil, arrives at every appendInterval. Its commit index grows unless isStalled is set.
	stream    *Message
	isStalled bool
	// streamAction is the result for the last message of stream.
	streamAction Action
	output       strings.Builder
}

// TestScripts runs the files in testdata, which go test -rewrite updates. Times in the output count from the
// last start. The commands are:
//
//	start [voters=N] [lagging] [ineligible]   a follower in term 2, whose log ends at index 10 of term 2
//	leader [stalled] FIELDS                   appends of replica 1 arrive during run; "leader none" ends them
//	run for=DURATION                          ticks, and prints each action and each change in the appends' fate
//	receive kind=KIND FIELDS                  one message
//	term to=N [candidate]                     the library enters a term
//	reject                                    the library rejects a vote in the current term
//	pause for=DURATION                        time passes without a tick
//
// FIELDS are peer, term, index, offset, round-trip, rejection and false-stamps.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s *script
		datadriven.RunTest(t, path, func(t *testing.T, command *datadriven.TestData) string {
			if command.Cmd == "start" {
				s = startScript(t, command)
			} else {
				s.runCommand(t, command)
			}
			defer s.output.Reset()
			return s.output.String()
		})
	})
}

func startScript(t *testing.T, command *datadriven.TestData) *script {
	voterCount := 4
	command.MaybeScanArgs(t, "voters", &voterCount)
	s := &script{machine: NewMachine(0), streamAction: Deliver, view: View{
		Term: 2, Last: EntryID{Term: 2, Index: 10}, ReplicaCount: voterCount, BlockGap: 250 * time.Millisecond,
		IsEligible: !command.HasArg("ineligible"), IsLagging: command.HasArg("lagging"),
	}}
	for voter := range uint32(voterCount) {
		s.view.Voters = append(s.view.Voters, voter)
	}
	s.machine.Restart(&s.view)
	return s
}

func (s *script) runCommand(t *testing.T, command *datadriven.TestData) {
	switch command.Cmd {
	case "leader":
		next := parseMessage(t, command, Append)
		var backlog uint64
		command.MaybeScanArgs(t, "backlog", &backlog)
		next.Commit = s.machine.leader.commit + backlog
		if s.stream, s.isStalled = next, command.HasArg("stalled"); command.HasArg("none") {
			s.stream = nil
		}
	case "run":
		for end := s.view.Now + parseDuration(t, command, "for"); s.view.Now < end; {
			s.tick()
		}
	case "receive":
		var name string
		command.ScanArgs(t, "kind", &name)
		kind := slices.Index(kindNames, name)
		if kind < 0 {
			t.Fatalf("kind is %q, expected one of %v", name, kindNames)
		}
		s.runAction(s.machine.Receive(&s.view, parseMessage(t, command, Kind(kind))))
	case "term":
		command.ScanArgs(t, "to", &s.view.Term)
		s.machine.StartTerm(s.view.Now, s.view.Term)
		if s.view.Role = Follower; command.HasArg("candidate") {
			s.view.Role = Candidate
		}
	case "reject":
		s.machine.RejectVote(s.view.Now, s.view.Term)
	case "pause":
		s.view.Now += parseDuration(t, command, "for")
	default:
		t.Fatalf("unknown command %q", command.Cmd)
	}
}

func (s *script) tick() {
	s.view.Now += tickInterval
	s.view.Wall = s.view.Now.Microseconds()
	if s.stream != nil && s.view.Now%appendInterval == 0 {
		if !s.isStalled {
			s.stream.Commit++
		}
		action := s.machine.Receive(&s.view, s.stream)
		if action != s.streamAction {
			fmt.Fprintf(&s.output, "%v: %s appends\n", s.view.Now, actionNames[action])
		}
		if s.streamAction = action; action == Deliver {
			s.view.Role = Follower
		}
	}
	if action := s.machine.Tick(&s.view); action != Ignore {
		s.runAction(action)
	}
}

func (s *script) runAction(action Action) {
	fmt.Fprintf(&s.output, "%v: %s", s.view.Now, actionNames[action])
	switch action {
	case Campaign:
		s.view.Role = PreCandidate
	case Nominate:
		fmt.Fprintf(&s.output, " %d", s.machine.GetNominee())
	case Repeat:
		fmt.Fprintf(&s.output, " %v", slices.DeleteFunc(slices.Clone(s.view.Voters[1:]), s.machine.HasAnswered))
	}
	s.output.WriteByte('\n')
}

func parseMessage(t *testing.T, command *datadriven.TestData, kind Kind) *Message {
	message := &Message{
		Kind: kind, Term: 2, Last: EntryID{Term: 2, Index: 10}, IsRejection: command.HasArg("rejection"), HasFalseStamps: command.HasArg("false-stamps"),
		ClockOffset: parseDuration(t, command, "offset"), RoundTrip: parseDuration(t, command, "round-trip"),
	}
	peer := 1
	command.MaybeScanArgs(t, "peer", &peer)
	command.MaybeScanArgs(t, "term", &message.Term)
	command.MaybeScanArgs(t, "index", &message.Last.Index)
	message.Peer = uint32(peer)
	return message
}

// parseDuration returns 0 if the command lacks key.
func parseDuration(t *testing.T, command *datadriven.TestData, key string) time.Duration {
	text := "0"
	command.MaybeScanArgs(t, key, &text)
	duration, err := time.ParseDuration(text)
	if err != nil {
		t.Fatal(err)
	}
	return duration
}

func TestCandidatesDoubleWithEachStaggerStep(t *testing.T) {
	view := View{Term: 2, IsEligible: true}
	for voter := range uint32(1000) {
		view.Voters = append(view.Voters, voter)
	}
	var staggers []time.Duration
	for _, voter := range view.Voters {
		machine := NewMachine(voter)
		machine.Restart(&view)
		staggers = append(staggers, machine.getStagger(&view))
	}
	slices.Sort(staggers)
	for rank, expected := range map[int]time.Duration{0: 0, 1: 50 * time.Millisecond, 7: 150 * time.Millisecond, 511: 450 * time.Millisecond} {
		if staggers[rank] != expected {
			t.Errorf("the voter of rank %d waits %v, expected %v", rank, staggers[rank], expected)
		}
	}
}

func TestJitterAndDriftKeepTheLease(t *testing.T) {
	const skew = -time.Second
	for name, getDelay := range map[string]func(now time.Duration) time.Duration{
		"jitter": func(now time.Duration) time.Duration { return now % (3 * appendInterval) },
		"drift":  func(now time.Duration) time.Duration { return now / 1000 },
	} {
		machine, view := NewMachine(0), View{Term: 2, Voters: []uint32{0, 1, 2, 3}}
		machine.Restart(&view)
		for commit := uint64(1); view.Now < 10*time.Minute; view.Now, commit = view.Now+appendInterval, commit+1 {
			delay := getDelay(view.Now)
			machine.Receive(&view, &Message{Kind: Append, Peer: 1, Term: 2, Commit: commit, ClockOffset: skew - delay, RoundTrip: 2 * delay})
			if !machine.hasLease(&view) {
				t.Fatalf("%s: no lease at %v", name, view.Now)
			}
		}
	}
}
