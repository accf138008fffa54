package proofjoin

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
)

// Query is an immutable query: a template, the values of its parameters, and a cursor. Replicas
// and clients cache a plan for each template, so create a query once, with Builder.Build or
// ParseQuery, and Bind it for each call.
type Query struct {
	template []byte
	// source is the text that ParseQuery was given, so that an error names a line of that text.
	source    []byte
	arguments query.Arguments
	cursor    string
	// hasOffsetArgument distinguishes WithOffset(0) from no call, which the encoded arguments cannot.
	hasOffsetArgument, hasTemplateOffset bool
	// err is a failure to build template, which every call returns.
	err error
}

// ParseQuery returns the query of a JSON template, the format of query files. Collections, fields
// and indexes are checked when the query runs.
func ParseQuery(templateJSON []byte) (Query, error) {
	var template query.Template
	if _, err := strictjson.Decode(templateJSON, query.MaxTemplateBytes, &template); err != nil {
		return Query{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	parsed := newQuery(&template)
	parsed.source = slices.Clone(templateJSON)
	return parsed, parsed.err
}

func newQuery(template *query.Template) Query {
	data, err := json.Marshal(template)
	return Query{template: data, hasTemplateOffset: template.Offset > 0, err: err}
}

// Bind returns a copy of q in which the parameter name has value: a value as in Fields, or a slice
// of them for In. nil matches no document. A query with a []byte value fails with ErrInvalidRequest.
func (q Query) Bind(name string, value any) Query {
	q.arguments.Parameters = slices.DeleteFunc(slices.Clone(q.arguments.Parameters), func(bound query.Parameter) bool { return bound.Name == name })
	q.arguments.Parameters = append(q.arguments.Parameters, query.Parameter{Name: name, Value: value})
	return q
}

// WithLimit returns a copy of q whose page has this limit. 0 restores the template's.
func (q Query) WithLimit(limit int) Query {
	q.arguments.Limit = limit
	return q
}

// WithOffset returns a copy of q whose page skips offset rows of a countable index. It replaces the template's
// offset, also if it is 0.
func (q Query) WithOffset(offset uint64) Query {
	q.arguments.Offset, q.hasOffsetArgument = offset, true
	return q
}

// WithCursor returns a copy of q that continues at a Result's NextCursor or PreviousCursor. The
// empty cursor is the start.
func (q Query) WithCursor(cursor string) Query {
	q.cursor = cursor
	return q
}

// BypassJoinIndex returns a copy of q that proves each join from its target's own tree. The answer
// is the same and the proof larger. It encodes a new template, so call it once and keep the result.
func (q Query) BypassJoinIndex() Query {
	var template query.Template
	if _, err := strictjson.Decode(q.template, query.MaxTemplateBytes, &template); err != nil {
		q.err = errors.Join(q.err, err)
		return q
	}
	template.BypassJoinIndex = true
	bypassed := newQuery(&template)
	q.template, q.err = bypassed.template, cmp.Or(q.err, bypassed.err)
	return q
}

// encode sets the query's fields of request. It needs no schema.
func (q *Query) encode(request *api.QueryRequest) (err error) {
	if q.err != nil {
		return q.err
	}
	if len(q.template) == 0 {
		return errors.New("the query is the zero Query")
	}
	request.Template = q.template
	if request.Arguments, err = q.arguments.Append(make([]byte, 0, 64)); err != nil {
		return err
	}
	if request.Cursor, err = base64.RawURLEncoding.Strict().DecodeString(q.cursor); err != nil {
		return fmt.Errorf("cursor %.64q is not one that a result returned: %w", q.cursor, err)
	}
	if q.cursor == "" && q.hasTemplateOffset && q.hasOffsetArgument && q.arguments.Offset == 0 {
		request.Cursor = query.EncodeFirstRowCursor()
	}
	return nil
}

// validate checks the encoded query against current, as a replica does.
func (q *Query) validate(plans *query.Cache, current *schema.Schema, request *api.QueryRequest) error {
	plan, err := plans.GetPlan(current, q.template)
	if err != nil {
		if q.source != nil {
			_, sourceErr := query.NewPlan(current, q.source)
			err = cmp.Or(sourceErr, err)
		}
		return err
	}
	workspace := newWorkspace()
	defer workspace.release()
	return workspace.executor.Bind(plan, request.Arguments, request.Cursor)
}
