package query

// Step describes how one node of a query was answered.
type Step struct {
	// Path is the names from the top-level node, such as "page.quoted.author".
	Path string `json:"path"`
	// Operator is "lookup", "scan", "merge", "aggregate" or "embedded".
	Operator string `json:"operator"`
	// Tree is the tree that the node reads, which is empty for an embedded value.
	Tree string `json:"tree"`
	// RowCount counts documents, proven absences and aggregates. For an exclusion it is 0.
	RowCount int `json:"row_count"`
	// PinnedCount of the rows came from a pin, and ReusedCount from an earlier row.
	PinnedCount int `json:"pinned_count"`
	ReusedCount int `json:"reused_count"`
	// DocumentBytes counts the documents that no earlier step returned.
	DocumentBytes int `json:"document_bytes"`
}

// Cost returns the worst-case number of seeks and entries of the query, which is at most MaxCost.
func (r Result) Cost() int { return int(r.executor.cost) }

// Explain returns the steps in execution order.
func (r Result) Explain() []Step {
	documentBytes, steps := r.countNewDocumentBytes(), make([]Step, len(r.executor.plan.nodes))
	for number, n := range r.executor.plan.nodes {
		step := &steps[number]
		*step = Step{Path: n.path, Operator: "embedded", DocumentBytes: documentBytes[number]}
		if n.embedded == nil {
			step.Operator, step.Tree = [...]string{"lookup", "scan", "aggregate"}[n.operator], n.index.Tree
		}
		if n.operator == scanOperator && n.list != nil {
			step.Operator = "merge"
		}
		if n.isExclusion {
			continue
		}
		state := &r.executor.states[number]
		step.RowCount = len(state.rows) + len(state.aggregates)
		for _, row := range state.rows {
			switch row.source {
			case fromPin:
				step.PinnedCount++
			case fromOtherRow:
				step.ReusedCount++
			}
		}
	}
	return steps
}
