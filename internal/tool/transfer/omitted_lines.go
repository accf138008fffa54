package transfer

import (
	"cmp"
	"slices"
)

type omittedLine struct {
	id         string
	lineNumber int
}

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

// updateOmittedLines adds the lines that written omits to Progress.OmittedLines, and removes those that it writes, replaces or deletes.
func (i *Importer) updateOmittedLines(written *batch) {
	if len(i.omittedLineByID) == 0 && len(written.omitted) == 0 {
		return
	}
	if i.Progress.OmittedLines == nil {
		i.Progress.OmittedLines = lineSet{}
	}
	if i.omittedLinesByOwner == nil {
		i.omittedLinesByOwner = map[string][]omittedLine{}
	}
	omitted, deleted := lineSet{}, lineSet{}
	for _, source := range written.records {
		if source.isDelete {
			deleted.addLine(source.lineNumber)
		}
	}
	for _, source := range written.omitted {
		omitted.addLine(source.lineNumber)
	}
	records := slices.Concat(written.records, written.omitted)
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.lineNumber, b.lineNumber) })
	for _, source := range records {
		if !written.lines.hasLine(source.lineNumber) {
			continue
		}
		id := source.getID()
		i.removeOmittedLine(id)
		if omitted.hasLine(source.lineNumber) {
			i.Progress.OmittedLines.addLine(source.lineNumber)
			i.omittedLineByID[id] = source.lineNumber
			// Any other omitted line may leave a stored version of another owner, which the deletion does not remove.
			if owner := source.getOwner(); owner != nil && (deleted.hasLine(source.lineNumber) || source.hasOwnerInKey()) {
				i.omittedLinesByOwner[string(owner)] = append(i.omittedLinesByOwner[string(owner)], omittedLine{id, source.lineNumber})
			}
		} else if account := source.getDeletedAccount(); account != nil {
			i.removeOmittedLinesOfOwner(string(account))
		}
	}
}

func (i *Importer) removeOmittedLine(id string) {
	i.Progress.OmittedLines.removeLine(i.omittedLineByID[id])
	delete(i.omittedLineByID, id)
}

func (i *Importer) removeOmittedLinesOfOwner(owner string) {
	for _, line := range i.omittedLinesByOwner[owner] {
		if i.omittedLineByID[line.id] == line.lineNumber {
			i.removeOmittedLine(line.id)
		}
	}
	delete(i.omittedLinesByOwner, owner)
}

// updateOmittedLinesAfterFailure removes the omitted lines that written, a batch after a failed one, replaces.
// Its own omitted lines are only reported: the next run sends them, because Progress.LaterDocuments lacks them.
func (i *Importer) updateOmittedLinesAfterFailure(written *batch) {
	for _, source := range written.records {
		if id := source.getID(); i.omittedLineByID[id] != 0 && i.omittedLineByID[id] <= i.writtenLineCount {
			i.removeOmittedLine(id)
		}
	}
	// A record that was turned into a delete and then removed occurs twice.
	reported := lineSet{}
	for _, source := range written.omitted {
		if written.lines.hasLine(source.lineNumber) && !reported.hasLine(source.lineNumber) {
			reported.addLine(source.lineNumber)
			i.reportOmittedLine(source.lineNumber)
		}
	}
}

func (i *Importer) reportOmittedLine(lineNumber int) {
	i.report.OmittedCount++
	i.report.FirstOmittedLine = min(cmp.Or(i.report.FirstOmittedLine, lineNumber), lineNumber)
}

// reportOmittedLines counts the omitted lines within Report.Written.
func (i *Importer) reportOmittedLines() {
	for _, lineNumber := range i.omittedLineByID {
		if lineNumber <= i.writtenLineCount {
			i.reportOmittedLine(lineNumber)
		}
	}
}
