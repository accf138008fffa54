package transfer

import (
	"crypto/sha256"
	"encoding/base64"
)

// Position identifies a prefix of the input.
type Position struct {
	LineCount int    `json:"line_count"`
	Digest    []byte `json:"digest"`
}

// Progress lets a later run skip the lines that have a receipt. Repeating one would overwrite any edit of its document.
type Progress struct {
	// Position is the prefix of which every line is written.
	Position Position `json:"position"`
	// LaterDocuments maps the hash of an id to that of the body that a batch has written after a failed one. It has no
	// line numbers, because the correction of a line may change those.
	LaterDocuments map[string]string `json:"later_documents,omitempty"`
	// PendingDeletions lists the accounts that written lines delete, and that may still have documents.
	PendingDeletions []string `json:"pending_deletions,omitempty"`
	// SentBatches lets a later run get the receipts that this one has missed.
	SentBatches []SentBatch `json:"sent_batches,omitempty"`
}

func formatHash(data []byte) string {
	hash := sha256.Sum256(data)
	return base64.RawURLEncoding.EncodeToString(hash[:16])
}

func (p *Progress) hasWrittenLines() bool {
	return p.countWrittenLines() > 0
}

func (p *Progress) countWrittenLines() int {
	lineCount := p.Position.LineCount + len(p.LaterDocuments)
	for _, sent := range p.SentBatches {
		if sent.IsApplied {
			lineCount += sent.LastLine - sent.FirstLine + 1
		}
	}
	return lineCount
}

func (p *Progress) addPendingDeletions(written []record) {
	for _, source := range written {
		if account := source.getDeletedAccount(); account != nil {
			p.PendingDeletions = append(p.PendingDeletions, string(account))
		}
	}
}

func (p *Progress) addLaterDocuments(written []record) {
	if p.LaterDocuments == nil {
		p.LaterDocuments = map[string]string{}
	}
	for _, source := range written {
		p.LaterDocuments[formatHash([]byte(source.getID()))] = formatHash(source.Body)
	}
}

func (p *Progress) hasOtherBody(source record) bool {
	bodyHash, isWritten := p.LaterDocuments[formatHash([]byte(source.getID()))]
	return isWritten && bodyHash != formatHash(source.Body)
}

func (p *Progress) removeLaterDocuments(ids map[string]bool) {
	if len(p.LaterDocuments) == 0 {
		return
	}
	for id := range ids {
		delete(p.LaterDocuments, formatHash([]byte(id)))
	}
}

// removeWrittenRecords returns the records to send. After a record with another body, it keeps the written one too.
func (p *Progress) removeWrittenRecords(records []record) (kept []record) {
	if len(p.LaterDocuments) == 0 {
		return records
	}
	for _, source := range records {
		if idHash := formatHash([]byte(source.getID())); p.LaterDocuments[idHash] != formatHash(source.Body) {
			delete(p.LaterDocuments, idHash)
			kept = append(kept, source)
		}
	}
	return kept
}
