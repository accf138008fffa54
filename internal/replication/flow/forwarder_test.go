package flow

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// linkModel is a Forwarder in front of a first-in, first-out link. A request is the list of its writes' names.
type linkModel struct {
	*Forwarder[[]string]
	now, freeTime, roundTrip time.Duration
	bytesPerSecond           int
	// losesMarkers drops the markers that are sent while it is set.
	losesMarkers    bool
	acknowledgments []modelAcknowledgment
	byteCounts      map[string]int
	// delays has the time from the arrival of each sent write until the leader has it.
	arrivals, delays map[string]time.Duration
	sent, refused    []string
}

type modelAcknowledgment struct {
	arrival time.Duration
	marker  int64
}

func newLinkModel(bytesPerSecond int, roundTrip time.Duration) *linkModel {
	return &linkModel{
		Forwarder: NewForwarder[[]string](64 << 20), bytesPerSecond: bytesPerSecond, roundTrip: roundTrip,
		byteCounts: map[string]int{}, arrivals: map[string]time.Duration{}, delays: map[string]time.Duration{},
	}
}

// addRequest adds writes of byteCount each, which is at least testWriteBytes.
func (m *linkModel) addRequest(byteCount int, names ...string) {
	var keyIndexes KeyIndexes
	writes := encodeWrites(names...)
	for index, name := range names {
		writes[index] = append(writes[index], make([]byte, byteCount-testWriteBytes)...)
		if m.byteCounts[name], m.arrivals[name] = byteCount, m.now; strings.HasSuffix(name, "/recovery") {
			keyIndexes.Recovery = append(keyIndexes.Recovery, index)
		}
	}
	m.apply(m.Add(toTime(m.now), names, writes, keyIndexes))
}

func (m *linkModel) apply(output ForwarderOutput[[]string]) {
	m.freeTime = max(m.freeTime, m.now)
	for _, span := range output.Sent {
		if span.Marker != 0 && !m.losesMarkers {
			m.acknowledgments = append(m.acknowledgments, modelAcknowledgment{m.freeTime + m.roundTrip, span.Marker})
		}
		for _, name := range span.Request[span.FirstIndex:span.EndIndex] {
			m.freeTime += time.Duration(m.byteCounts[name]) * time.Second / time.Duration(m.bytesPerSecond)
			m.sent, m.delays[name] = append(m.sent, name), m.freeTime-m.arrivals[name]
		}
	}
	for _, span := range output.Refused {
		m.refused = append(m.refused, span.Request[span.FirstIndex:span.EndIndex]...)
	}
}

func (m *linkModel) advanceTime(duration time.Duration) {
	end := m.now + duration
	for len(m.acknowledgments) > 0 && m.acknowledgments[0].arrival <= end {
		next := m.acknowledgments[0]
		m.now, m.acknowledgments = next.arrival, m.acknowledgments[1:]
		m.apply(m.Acknowledge(toTime(m.now), next.marker))
	}
	m.now = end
	m.apply(m.Acknowledge(toTime(m.now), 0))
}

func TestFloodDelaysOtherKeysOnlyByTheWindowAndFillsTheLink(t *testing.T) {
	const bytesPerSecond, duration = 2_500_000, 10 * time.Second
	for _, floodBytes := range []int{1000, 1_000_000} {
		m := newLinkModel(bytesPerSecond, 40*ms)
		for number := range int(duration / testInterval) {
			m.addRequest(floodBytes, listNames(fmt.Sprintf("flooder/%03d", number), 1_000_000/floodBytes)...)
			others := []string{fmt.Sprint("user/", number), fmt.Sprint("flooder/", number, "/recovery")}
			m.addRequest(testWriteBytes, others...)
			for _, name := range others {
				if delay, isSent := m.delays[name]; !isSent || delay > 1200*ms {
					t.Fatalf("beside writes of %d bytes, %s is sent: %v, with a delay of %v, expected at most 1.2s", floodBytes, name, isSent, delay)
				}
			}
			m.advanceTime(testInterval)
		}
		if expected := int64(0.95 * bytesPerSecond * duration.Seconds()); m.sentOffset < expected || len(m.refused) == 0 {
			t.Errorf("%d bytes were sent and %d writes refused, expected at least %d and 1", m.sentOffset, len(m.refused), expected)
		}
	}
}

func TestImportOnALongFastLinkIsNotRefused(t *testing.T) {
	m := newLinkModel(100_000_000, 150*ms)
	for number := range 50 {
		m.addRequest(10_000, listNames(fmt.Sprintf("importer/%03d", number), 100)...)
		m.advanceTime(testInterval)
	}
	if len(m.refused) > 0 || m.waitingBytes > 0 {
		t.Errorf("at 10 MB/s, %d writes were refused and %d bytes wait, expected none", len(m.refused), m.waitingBytes)
	}
}

// The load is that of a whole cluster, through one follower. One account has a twentieth of it.
func TestOrdinaryLoadNeverWaitsForTheWindow(t *testing.T) {
	const requestInterval, requestWriteCount = 5 * ms, 100
	for _, roundTrip := range []time.Duration{ms, 150 * ms} {
		m := newLinkModel(100_000_000, roundTrip)
		for number := range int(2 * time.Second / requestInterval) {
			names := slices.Concat(listNames(fmt.Sprint(number, "."), requestWriteCount*19/20), listNames(fmt.Sprint("busy/", number, "."), requestWriteCount/20))
			if m.addRequest(testWriteBytes, names...); m.waitingBytes > 0 && (roundTrip == ms || m.now > time.Second) {
				t.Fatalf("with a round trip of %v, %d bytes wait at %v, expected none", roundTrip, m.waitingBytes, m.now)
			}
			m.advanceTime(requestInterval)
		}
	}
}

func TestPauseOfTheLeaderRefusesNoWriteOfAnOpenRequest(t *testing.T) {
	m := newLinkModel(100_000_000, ms)
	m.freeTime = 2800 * ms
	for number := range 40 {
		m.addRequest(10_000, listNames(fmt.Sprintf("importer/%03d", number), 10)...)
		m.advanceTime(testInterval)
	}
	if len(m.refused) > 0 || len(m.sent) != 400 {
		t.Errorf("%d writes were refused and %d sent, expected 0 and 400", len(m.refused), len(m.sent))
	}
}

func TestLostMarkersDelayOnlyABacklogUntilTheNext(t *testing.T) {
	m := newLinkModel(100_000_000, ms)
	m.losesMarkers = true
	m.addRequest(minForwardBytes, "ann/1", "ann/2")
	m.addRequest(testWriteBytes, listNames("", 5000)...)
	if m.advanceTime(forwardPeriod); len(m.sent) != 5001 {
		t.Fatalf("%d writes were sent, expected all but ann/2", len(m.sent))
	}
	m.losesMarkers = false
	m.advanceTime(forwardPeriod)
	if m.advanceTime(testInterval); !slices.Contains(m.sent, "ann/2") {
		t.Error("ann/2 was not sent, expected a repeated marker to open the window")
	}
}

// If this replica leads next, its blocks for the former leader follow those bytes.
func TestSilentLeaderLeavesFewBytesOnItsLink(t *testing.T) {
	for accountCount, maxBytes := range map[int]int64{1: 2 * minForwardBytes, 2000: 2*minForwardBytes + maxExcessBytes} {
		m := newLinkModel(2_500_000, 40*ms)
		m.losesMarkers = true
		for number := range 2000 {
			m.addRequest(15_000, fmt.Sprint(number%accountCount, "/", number))
			m.advanceTime(ms)
		}
		sentCount := len(m.sent)
		m.Clear()
		if m.advanceTime(time.Second); m.sentOffset > maxBytes || len(m.sent) != sentCount {
			t.Errorf("%d accounts sent %d bytes, and %d writes after Clear, expected at most %d and 0", accountCount, m.sentOffset, len(m.sent)-sentCount, maxBytes)
		}
	}
}

// Random requests and losses check the invariants in the comment of Forwarder.
func TestForwarderInvariants(t *testing.T) {
	for seed := range uint64(20) {
		m, random, writeCount := newLinkModel(1_000_000, 20*ms), rand.New(rand.NewPCG(seed, 1)), 0
		m.maxBytes = 2 << 20
		for range 100 {
			names := make([]string, 1+random.IntN(20))
			for index := range names {
				names[index], writeCount = fmt.Sprintf("%d/%06d", random.IntN(1+random.IntN(8)), writeCount), writeCount+1
			}
			m.losesMarkers = random.IntN(4) == 0
			if m.addRequest(testWriteBytes<<random.IntN(9), names...); m.waitingBytes > m.maxBytes {
				t.Fatalf("seed %d: %d bytes wait, expected at most %d", seed, m.waitingBytes, m.maxBytes)
			}
			m.advanceTime(drawDuration(random, 0, testInterval))
		}
		m.advanceTime(time.Minute)
		outcomes := slices.Sorted(slices.Values(slices.Concat(m.sent, m.refused)))
		if len(outcomes) != writeCount || len(slices.Compact(outcomes)) != writeCount || len(m.accounts) > len(m.excess) {
			t.Fatalf("seed %d: %d writes have %d outcomes and leave %d accounts, expected one each and at most %d", seed, writeCount, len(outcomes), len(m.accounts), len(m.excess))
		}
		if slices.SortStableFunc(m.sent, func(a, b string) int { return int(a[0]) - int(b[0]) }); !slices.IsSorted(m.sent) {
			t.Fatalf("seed %d: the writes of an account were reordered, expected the order of arrival", seed)
		}
	}
}
