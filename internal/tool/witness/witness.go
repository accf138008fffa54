// Package witness checks that the certificates of several replicas belong to one history. Package trust decides what is a
// conflict; this one only collects the certificates and headers to compare. So a replica that lies or fails can cause a Gap,
// but no ForkError. journal/witness.md has the design.
package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

const (
	// maxEntryCount bounds the memory at about 25 MB. The lowest certificates are dropped.
	maxEntryCount = 1 << 16
	// maxSourceCount bounds the replicas that one attempt asks for headers.
	maxSourceCount = 4
)

// ForkError is the proof of two histories. It matches trust.ErrConflict.
type ForkError struct {
	Reason   string
	Evidence *trust.Evidence
}

// Error implements error.
func (e *ForkError) Error() string { return fmt.Sprintf("%v: %s", trust.ErrConflict, e.Reason) }

// Unwrap returns trust.ErrConflict.
func (e *ForkError) Unwrap() error { return trust.ErrConflict }

// Gap is a pair of valid certificates that neither conflict nor were shown to be of one history. Honest clusters have gaps.
type Gap struct {
	LowerHeight, HigherHeight uint64
	Cause                     error
}

// Report is the outcome of a Poll that found no fork.
type Report struct {
	// Failures has the error of each endpoint that supplied no valid certificate.
	Failures map[string]error
	// Gaps holds the pairs whose last attempt was in this Poll.
	Gaps []Gap
}

// entry is a verified certificate.
type entry struct {
	*certificate.Certificate
	// source is the endpoint that supplied it, or empty.
	source string
	// remainingAttemptCount is 0 once the pair of this entry and the previous one is linked, or has been reported as a Gap.
	remainingAttemptCount int
	// isSettled means that this pair is linked, or has been reported as a Gap that no response can close.
	isSettled bool
}

// permanentGapError is the cause of a Gap that follows from the headers themselves, and not from a replica's response.
type permanentGapError struct{ error }

// Witness holds certificates in the order of their heights, and links each to the previous one by the headers between them.
// Descent is transitive, so if all neighbors are linked, all certificates are of one history. It is not safe for concurrent use.
type Witness struct {
	post         PostFunc
	endpoints    []string
	attemptCount int
	epochs       *trust.EpochChain
	entries      []entry
	// lastHeaders has the last valid header of each endpoint, so that a stalled replica's is added once, also if it has been dropped.
	lastHeaders map[string]certificate.Header
	// members is nil if endpoints is constant.
	members *memberFollower
}

// New returns a witness that tries to link each pair of certificates in up to attemptCount calls of Poll.
func New(post PostFunc, endpoints []string, epochs *trust.EpochChain, attemptCount int) *Witness {
	return &Witness{post: post, endpoints: endpoints, attemptCount: attemptCount, epochs: epochs, lastHeaders: map[string]certificate.Header{}}
}

// SaveState returns what LoadState needs to continue: certificates with their transitions, and the endpoints of new members.
// It is nil without a certificate. A certificate is omitted only if a saved one descends from it, or if its Gap has been reported
// and no later run can close it, because it may be the only proof of a history.
func (w *Witness) SaveState() *File {
	if len(w.entries) == 0 {
		return nil
	}
	highest := w.entries[len(w.entries)-1].Certificate
	var saved []*certificate.Certificate
	for index, higher := range w.entries[1:] {
		lower := w.entries[index].Certificate
		if higher.remainingAttemptCount > 0 || !higher.isSettled && isWithinRetention(lower, highest) {
			saved = append(saved, lower)
		}
	}
	return &File{*trust.NewEvidence(w.epochs, append(saved, highest)...), w.listLearnedEndpoints()}
}

// isWithinRetention reports whether a replica at the height of higher can have all headers down to that of lower.
func isWithinRetention(lower, higher *certificate.Certificate) bool {
	return higher.Header.Height-lower.Header.Height <= api.RetainedHeaderCount
}

// LoadState verifies a result of SaveState, and adds its certificates. It must precede AddCertificate and Poll.
func (w *Witness) LoadState(state *File) error {
	if len(state.Certificates) == 0 || len(state.Headers) > 0 {
		return fmt.Errorf("it has %d certificates and %d headers, expected a state file with certificates and no header", len(state.Certificates), len(state.Headers))
	}
	certificates, err := state.VerifyCertificates(w.epochs)
	if err != nil {
		return err
	}
	for _, verified := range certificates {
		w.insertCertificate(verified, "")
	}
	w.addLearnedEndpoints(state.Endpoints)
	return nil
}

// AddCertificate verifies the certificate of a result, which the next Poll compares.
func (w *Witness) AddCertificate(ctx context.Context, added *certificate.Certificate) error {
	err := w.addIfValid(added, "")
	for _, endpoint := range w.endpoints {
		if errors.Is(err, trust.ErrLaterEpoch) {
			_ = w.followTransitions(ctx, endpoint) // The next endpoint may have them, and err says that none had.
			err = w.addIfValid(added, "")
		}
	}
	return err
}

// GetHeights returns those of the lowest and the highest certificate, or zeros.
func (w *Witness) GetHeights() (lowest, highest uint64) {
	if len(w.entries) == 0 {
		return 0, 0
	}
	return w.entries[0].Header.Height, w.entries[len(w.entries)-1].Header.Height
}

// Poll adds the newest certificate of each replica, and links the new pairs. Its error is a *ForkError, or that of ctx.
func (w *Witness) Poll(ctx context.Context) (*Report, error) {
	report := &Report{Failures: map[string]error{}}
	available := w.pollEndpoints(ctx, w.endpoints, report)
	available = append(available, w.pollEndpoints(ctx, w.refreshEndpoints(ctx, available), report)...)
	maps.DeleteFunc(report.Failures, func(endpoint string, _ error) bool { return !slices.Contains(w.endpoints, endpoint) })
	excessCount := max(len(w.entries)-maxEntryCount, 0)
	for index := 1; index < len(w.entries); index++ {
		lower, higher := &w.entries[index-1], &w.entries[index]
		if higher.remainingAttemptCount == 0 {
			continue
		}
		higher.remainingAttemptCount--
		switch err := w.linkCertificates(ctx, lower.Certificate, higher.Certificate, selectSources(higher.source, available)); {
		case errors.Is(err, trust.ErrConflict):
			return nil, err
		case err == nil:
			higher.remainingAttemptCount, higher.isSettled = 0, true
		case higher.remainingAttemptCount == 0 || index <= excessCount:
			_, higher.isSettled = errors.AsType[permanentGapError](err)
			report.Gaps = append(report.Gaps, Gap{lower.Header.Height, higher.Header.Height, err})
		}
	}
	w.entries = slices.Delete(w.entries, 0, excessCount)
	return report, ctx.Err()
}

// pollEndpoints adds the newest certificate of each endpoint, and returns those that sent one, valid or not.
func (w *Witness) pollEndpoints(ctx context.Context, endpoints []string, report *Report) (available []string) {
	for index, response := range w.fetchCertificates(ctx, endpoints) {
		endpoint := endpoints[index]
		if response.err == nil {
			available = append(available, endpoint)
			response.err = w.addNewest(ctx, response.certificate, endpoint)
		}
		if response.err != nil {
			report.Failures[endpoint] = response.err
		}
	}
	return available
}

// addNewest also compares the transitions of a replica whose certificate fails, because its history may have other signers.
func (w *Witness) addNewest(ctx context.Context, newest *certificate.Certificate, endpoint string) error {
	if last, hasLast := w.lastHeaders[endpoint]; hasLast && last == newest.Header {
		return nil
	}
	err := w.addIfValid(newest, endpoint)
	if err != nil && newest.Header.Epoch > w.epochs.GetFirstEpoch() {
		followErr := w.followTransitions(ctx, endpoint)
		if err = w.addIfValid(newest, endpoint); err != nil && followErr != nil {
			err = fmt.Errorf("%w; its transitions: %w", err, followErr)
		}
	}
	if err == nil {
		w.lastHeaders[endpoint] = newest.Header
	}
	return err
}

// addTransition advances by a transition. If the epoch has already ended with another header, it adds both certificates.
func (w *Witness) addTransition(transition *certificate.Transition, source string) error {
	known := w.epochs.FindTransition(transition.Certificate.Header.Epoch)
	if known == nil {
		return w.epochs.Advance(transition)
	}
	if known.Certificate.Header == transition.Certificate.Header {
		return nil
	}
	if err := w.addIfValid(transition.Certificate, source); err != nil {
		return err
	}
	return w.addIfValid(known.Certificate, "")
}

// addIfValid needs no pairing for a known header.
func (w *Witness) addIfValid(added *certificate.Certificate, source string) error {
	for index := w.searchHeight(added.Header.Height); index < len(w.entries) && w.entries[index].Header.Height == added.Header.Height; index++ {
		if w.entries[index].Header == added.Header {
			return nil
		}
	}
	err := w.epochs.Verify(added)
	if err == nil {
		w.insertCertificate(added, source)
	}
	return err
}

// searchHeight returns the index of the first entry at or above height.
func (w *Witness) searchHeight(height uint64) int {
	index, _ := slices.BinarySearchFunc(w.entries, height, func(e entry, height uint64) int { return cmp.Compare(e.Header.Height, height) })
	return index
}

// insertCertificate schedules both new pairs.
func (w *Witness) insertCertificate(verified *certificate.Certificate, source string) {
	index := w.searchHeight(verified.Header.Height)
	if index < len(w.entries) {
		w.entries[index].remainingAttemptCount, w.entries[index].isSettled = w.attemptCount, false
	}
	w.entries = slices.Insert(w.entries, index, entry{Certificate: verified, source: source, remainingAttemptCount: w.attemptCount})
}

// selectSources returns preferred if it is available, and then random others, so that no set of replicas can always withhold the headers.
func selectSources(preferred string, available []string) []string {
	sources := slices.Clone(available)
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	if index := slices.Index(sources, preferred); index > 0 {
		sources[0], sources[index] = sources[index], sources[0]
	}
	return sources[:min(len(sources), maxSourceCount)]
}

// linkCertificates returns nil if higher descends from lower, a *ForkError if it cannot, and otherwise why neither was shown.
func (w *Witness) linkCertificates(ctx context.Context, lower, higher *certificate.Certificate, sources []string) error {
	branch := trust.NewBranch(higher)
	var fetchErr error
	for {
		lowest := branch.GetLowest()
		switch reason := branch.ExplainConflict(&lower.Header); {
		case reason != "":
			return &ForkError{reason, trust.NewConflictEvidence(w.epochs, lower, branch)}
		case branch.HasParent(&lower.Header):
			return nil
		case lowest.PreviousHash == certificate.Hash{}:
			return permanentGapError{fmt.Errorf("height %d follows no header, as after a restore", lowest.Height)}
		case !isWithinRetention(lower, higher):
			return permanentGapError{fmt.Errorf("they are over %d heights apart, as after a restore or a long outage", api.RetainedHeaderCount)}
		case len(sources) == 0:
			return cmp.Or(fetchErr, errors.New("no replica is available"))
		}
		request := api.HeadersRequest{Height: lowest.Height - 1, Count: int(min(lowest.Height-1-lower.Header.Height, api.MaxHeaderCount))}
		if err := w.fetchAncestors(ctx, sources[0], request, branch); err != nil {
			fetchErr, sources = cmp.Or(fetchErr, err), sources[1:]
		}
	}
}
