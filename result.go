package proofjoin

import (
	"encoding/base64"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// Info describes how an answer was proven.
type Info struct {
	// Height, RootTime and StateRoot are those of the certified header.
	Height    uint64
	RootTime  time.Time
	StateRoot [32]byte
	// CheckTime is the reading of Options.Clock at the last check of the freshness bound, and zero for a Snapshot.
	// The root has aged since by however long the process has waited for a processor.
	CheckTime time.Time
	// RequestBytes and ResponseBytes are the sizes of the HTTP bodies, and DocumentBytes is that of the
	// distinct documents in the answer. ProofBytes is ResponseBytes minus the documents that it carried, and at
	// least 0, because a response carries equal bodies and common prefixes of keys only once.
	RequestBytes, ResponseBytes, DocumentBytes, ProofBytes int
	// TransferredBytes is ResponseBytes before the decompression of Options.CompressResponses.
	TransferredBytes int
	// IsDelta means that the response left out what the client held from an earlier one.
	IsDelta bool
	// IsCached means that the answer is from Session.Cached, and so is not proven fresh. Its byte counts of HTTP bodies are 0.
	IsCached bool
	// VerificationTime covers the certificate, if it was new, the hashes and the query's execution.
	VerificationTime time.Duration
	// Endpoint is the base URL that answered.
	Endpoint string

	// certificate is shared and immutable, so a read pays for no copy. It is nil for a cached page.
	certificate *certificate.Certificate
}

// Certificate returns the verified certificate of the answer's header in hexadecimal, which `proofjoin witness` compares with
// the replicas' history. It returns "" if IsCached is set, because a stored page has only its header.
func (i Info) Certificate() string {
	if i.certificate == nil {
		return ""
	}
	return trust.EncodeCertificate(i.certificate)
}

// Rows is the result of a page, a join or a sibling: Len, At and All give its rows, and Count and
// Sum its aggregates. IsTruncated reports that an exclusion reached its scan limit.
type Rows = query.Rows

// Row is a document or, unless Exists, its proven absence. GetString, GetInt, GetBool, GetTime,
// GetStrings and GetJSON return a field, Fields all of them, and GetJoin a join. They panic on an
// undeclared name, and on a field of another type.
type Row = query.Row

// Result is a verified answer. It is a view of the response, and copies a field only when it is read.
type Result struct {
	Info
	answer query.Result
	// changes stands in for answer in the result of a read of the change stream.
	changes changes.Page
	// positions stands in for answer in the result of FetchPositions.
	positions map[string][]byte
	schema    *schema.Schema
	header    *certificate.Header
	response  *failover.Response
	workspace *workspace
}

// Page returns the rows of the query's own collection.
func (r *Result) Page() Rows { return r.answer.Page() }

// Sibling returns the rows of the sibling with this name.
func (r *Result) Sibling(name string) Rows { return r.answer.Sibling(name) }

// HasMore is false if the proof shows that no rows follow in the direction in which the page was read.
func (r *Result) HasMore() bool { return r.answer.HasMore() }

// NextCursor returns the cursor of the rows after the page, or "" if it is proven that there are
// none. The client derives it from the last row; it survives that row's deletion.
func (r *Result) NextCursor() string {
	return base64.RawURLEncoding.EncodeToString(r.answer.NextCursor())
}

// PreviousCursor returns the cursor of the rows before the page. On a newest-first page, polling
// with each result's PreviousCursor returns each newer row once.
func (r *Result) PreviousCursor() string {
	return base64.RawURLEncoding.EncodeToString(r.answer.PreviousCursor())
}

// Decode returns a copy of the answer for encoding/json, under the keys "page" and "siblings".
func (r *Result) Decode() map[string]any { return r.answer.Decode() }

// DecodeLazily is Decode with each Row left in place of its copy, for a caller that expands one at a
// time with Row.DecodeLazily. Decode copies a document once for each row that it is joined to.
func (r *Result) DecodeLazily() map[string]any { return r.answer.DecodeLazily() }

// Explanation says how a query was answered.
type Explanation struct {
	// Cost is the query's worst-case number of seeks and entries.
	Cost int `json:"cost"`
	// Steps has the operator, tree, rows and document bytes of the page and of each join.
	Steps []query.Step `json:"steps"`
	// Trees has the nodes and bytes of each tree in the proof.
	Trees []trie.TreeStatistics `json:"trees"`
}

// Explain returns the plan, and the bytes of each part of the response.
func (r *Result) Explain() Explanation {
	return Explanation{r.answer.Cost(), r.answer.Explain(), r.workspace.proof.GetStatistics()}
}

// Release lets later calls reuse the result's memory. Afterwards, only Info and copied values are
// valid, and no Rows or Row. Calling it is optional, and saves a busy client most of its allocation.
func (r *Result) Release() {
	if r.workspace != nil {
		r.workspace.release()
		if r.response != nil {
			r.response.Release()
		}
		*r = Result{Info: r.Info}
	}
}

// execute runs the client's own copy of the query on the verified proof.
func (r *Result) execute(plans *query.Cache, request *api.QueryRequest) error {
	plan, err := plans.GetPlan(r.schema, request.Template)
	if err != nil {
		return err
	}
	if r.answer, err = r.workspace.executor.Execute(plan, request.Arguments, request.Cursor, &r.workspace.proof); err != nil {
		return err
	}
	r.DocumentBytes = r.answer.CountDocumentBytes()
	if r.ProofBytes = max(r.ResponseBytes-r.DocumentBytes, 0); r.IsDelta {
		r.ProofBytes = r.ResponseBytes - min(r.DocumentBytes, r.workspace.proof.CountRevealedBytes())
	}
	return nil
}

// workspace is the reusable memory of one verification.
type workspace struct {
	proof    trie.Proof
	executor query.Executor
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

func newWorkspace() *workspace { return workspacePool.Get().(*workspace) }

func (w *workspace) release() { workspacePool.Put(w) }
