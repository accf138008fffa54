package schema_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// patternAtoms holds atoms, each with a character that it may match. U+212A folds to k.
var patternAtoms = [][2]string{
	{"a", "a"}, {"a", "a"}, {"b", "b"}, {".", "a"}, {".", "🌊"}, {`\s`, " "}, {`\s`, "\n"}, {`[\s\S]`, "\n"}, {`[^\s\S]`, "a"}, {"[^a]", "ё"},
	{"[ab]", "b"}, {"[Aa]", "a"}, {"A", "A"}, {`[Kk\x{212A}]`, "\u212a"}, {"K", "k"}, {`\x{FFFD}`, "\ufffd"}, {`\w`, "_"}, {`\x00`, "\x00"},
}

// drawPattern returns a random pattern, and a value that matches it or nearly does.
func drawPattern(random *rand.Rand, depth int) (text, value string) {
	for range random.IntN(5) {
		atom, repeatCount := patternAtoms[random.IntN(len(patternAtoms))], 1
		switch draw := random.IntN(16); {
		case draw == 0:
			atom = [2]string{[]string{"^", "$"}[random.IntN(2)], ""}
		case draw < 3:
			alternative, _ := drawPattern(random, 0)
			if draw == 1 {
				return text + "|" + alternative, value
			}
			text, value = text+"|", ""
		case draw < 6:
			minCount := random.IntN(1 << random.IntN(9))
			maxCount := minCount + 1 + random.IntN(1<<random.IntN(9))
			atom[0] += fmt.Sprintf("{%d%s}", minCount, []string{"", ",", fmt.Sprint(",", maxCount)}[random.IntN(3)])
			repeatCount = []int{max(minCount-1, 0), minCount, minCount, maxCount, maxCount + 1}[random.IntN(5)]
		case draw < 13:
			if draw < 10 && depth > 0 {
				atom[0], atom[1] = drawPattern(random, depth-1)
				atom[0] = []string{"(", "(?:"}[random.IntN(2)] + atom[0] + ")"
			}
			atom[0] += []string{"", "?", "*", "+"}[random.IntN(4)]
			repeatCount = []int{0, 1, 1, 2}[random.IntN(4)]
		}
		text, value = text+atom[0], value+strings.Repeat(atom[1], repeatCount)
	}
	return text, value
}

// Earlier releases matched with the regexp package, and their logs must replay with the same outcomes.
func FuzzPatternMatchesLikeRegexp(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random, counts := rand.New(rand.NewPCG(seed, 1)), map[bool]int{}
		for range 200 {
			text, value := drawPattern(random, 3)
			pattern, err := parsePattern("id", text)
			if err != nil {
				continue // It exceeds a limit.
			}
			expression, runes := regexp.MustCompile(`^(?:`+text+`)$`), []rune(value)
			index := random.IntN(len(runes) + 1)
			prefix, suffix := string(runes[:index]), string(runes[index:])
			for _, value := range []string{value, "", prefix, suffix, value + value, prefix + patternAtoms[random.IntN(len(patternAtoms))][1] + suffix} {
				expected := expression.MatchString(value)
				if err := pattern.Check(schema.NewString(value)); (err == nil) != expected {
					t.Fatalf("pattern %q gives the error %v for %q, expected validity %t", text, err, value, expected)
				}
				counts[expected]++
			}
		}
		if min(counts[false], counts[true]) < 100 {
			t.Errorf("the numbers of values by validity are %v, expected at least 100 of each", counts)
		}
	})
}

func TestLargestPatternMatchesOnlyItsLength(t *testing.T) {
	pattern, err := parsePattern("id", `a{999}b{23}`)
	if err != nil {
		t.Fatal(err)
	}
	for count := range 26 {
		if err := pattern.Check(schema.NewString(strings.Repeat("a", 999) + strings.Repeat("b", count))); (err == nil) != (count == 23) {
			t.Errorf("the error for %d of b is %v, expected none only for 23", count, err)
		}
	}
}

// BenchmarkPatternCheck reports bytes of work per second, for values that keep many states active.
func BenchmarkPatternCheck(b *testing.B) {
	for name, text := range map[string]string{
		"star": `.*`, "count": `.{1,999}`, "ambiguous count": `\s*.{1,500}\s*`, "many stars": strings.Repeat(`.*`, 128), "many stars and a count": strings.Repeat(`.*`, 124) + `.{1,890}`,
	} {
		b.Run(name, func(b *testing.B) {
			pattern, err := parsePattern("id", text)
			if err != nil {
				b.Fatal(err)
			}
			value := schema.NewString(strings.Repeat(" ", 998) + "\n")
			b.SetBytes(int64(pattern.Size * len(value)))
			for b.Loop() {
				_ = pattern.Check(value)
			}
		})
	}
}
