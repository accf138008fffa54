package schema

import "testing"

// matchText visits each word of each transition and class for each character, whatever the value is.
func TestMatchOfACountTakesFarFewerStepsThanItsWork(t *testing.T) {
	for _, text := range []string{`\s*.{1,500}\s*`, `.{0,500}.{0,500}`, `(a{1,300}|[ab]{300,})*b{1,300}`} {
		pattern, err := newPattern(&Field{Type: String}, text)
		if err != nil {
			t.Fatal(err)
		}
		m := pattern.getMatcher()
		if stepCount := m.wordCount * (len(m.transitions) + len(m.classes)); stepCount > pattern.Size/5 {
			t.Errorf("pattern %q takes %d steps for each character, expected at most %d", text, stepCount, pattern.Size/5)
		}
	}
}
