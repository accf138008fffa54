package transfer

import (
	"fmt"

	"github.com/dustin/go-humanize/english"
)

// Report says what one run of an import wrote, also if it failed.
type Report struct {
	// The run is proven to have written the lines from FirstLine to LastLine, which have DocumentCount documents, by Height.
	FirstLine, LastLine int
	DocumentCount       int
	Height              uint64
	// LastSentLine, if it is above LastLine, ends the lines that were sent and have no known outcome. No later line was written.
	LastSentLine int
}

// String describes the report in one sentence.
func (r Report) String() string {
	text := "wrote no document"
	if r.DocumentCount > 0 {
		text = fmt.Sprintf("wrote %d %s (lines %d-%d) by height %d", r.DocumentCount, english.PluralWord(r.DocumentCount, "document", ""), r.FirstLine, r.LastLine, r.Height)
	}
	if r.LastSentLine > r.LastLine {
		text += fmt.Sprintf("; lines %d-%d were sent and may have been written", r.LastLine+1, r.LastSentLine)
	}
	return text
}
