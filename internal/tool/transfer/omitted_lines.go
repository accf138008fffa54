package transfer

import (
	"cmp"
	"slices"
)

// removeAcknowledgedRecords removes from next the lines of Progress.Acknowledged that an earlier run wrote or replaced.
func (i *Importer) removeAcknowledgedRecords(next *batch) {
	if next.lines.First > i.Progress.Acknowledged.LineCount {
		return
	}
	records := next.records
	next.records, next.ids = nil, map[string]bool{}
	for _, source := range records {
		if source.lineNumber <= i.Progress.Acknowledged.LineCount {
			if !i.Progress.OmittedLines.hasLine(source.lineNumber) {
				continue
			}
			i.omittedLineByID[source.getID()] = source.lineNumber
		}
		next.records, next.ids[source.getID()] = append(next.records, source), true
	}
}

// updateOmittedLines adds the lines that written omits to Progress.OmittedLines, and removes those that it writes or replaces.
func (i *Importer) updateOmittedLines(written *batch) {
	if len(i.omittedLineByID) == 0 && len(written.omitted) == 0 {
		return
	}
	if i.Progress.OmittedLines == nil {
		i.Progress.OmittedLines = lineSet{}
	}
	omitted := lineSet{}
	for _, source := range written.omitted {
		omitted.addLine(source.lineNumber)
	}
	records := slices.Concat(written.records, written.omitted)
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.lineNumber, b.lineNumber) })
	for _, source := range records {
		if source.lineNumber < written.lines.First || source.lineNumber > written.lines.Last {
			continue
		}
		id := source.getID()
		i.Progress.OmittedLines.removeLine(i.omittedLineByID[id])
		delete(i.omittedLineByID, id)
		if omitted.hasLine(source.lineNumber) {
			i.Progress.OmittedLines.addLine(source.lineNumber)
			i.omittedLineByID[id] = source.lineNumber
		}
	}
}

// reportOmittedLines counts the omitted lines within Report.Written.
func (i *Importer) reportOmittedLines() {
	for _, lineNumber := range i.omittedLineByID {
		if lineNumber <= i.writtenLineCount {
			i.report.OmittedCount++
			i.report.FirstOmittedLine = min(cmp.Or(i.report.FirstOmittedLine, lineNumber), lineNumber)
		}
	}
}
