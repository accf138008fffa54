package feed

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// generateIrregularRecords returns JSON Lines with the irregularities of real social data: references to absent posts,
// users without a profile, chains and cycles of quotes, equal timestamps, IDs that are prefixes of each other or hold
// control characters, empty and long texts, and records that replace earlier ones.
func generateIrregularRecords(t *testing.T) []byte {
	t.Helper()
	const userCount, postCount, topicCount, likeCount = 60, 1500, 12, 3000
	random := rand.New(rand.NewPCG(2027, 2))
	// Low indexes are the most frequent, so some timelines span many pages and others have one entry.
	drawIndex := func(count int) int { return random.IntN(1 + random.IntN(1+random.IntN(count))) }
	formatID := func(prefix string, index int) string {
		return prefix + fmt.Sprint(index/4) + []string{"", "\x00", "\x01~", " \"/\\"}[index%4]
	}
	drawText := func() string {
		return []string{
			"", "plain", "two\nlines\r\n", "nul \x00 byte", "<b>&amp;</b>", "עברית 日本語 🙂", strings.Repeat("long ", 1300),
			"thirty-two bytes of text exactly",
		}[random.IntN(8)]
	}
	drawTime := func() string {
		base := []time.Time{time.Date(2024, 3, 4, 15, 0, 0, 0, time.UTC), time.Date(1969, 12, 31, 23, 59, 0, 0, time.UTC)}[drawIndex(2)]
		fraction := []time.Duration{0, 0, 250 * time.Millisecond, time.Microsecond}[random.IntN(4)]
		return base.Add(time.Duration(random.IntN(120))*time.Second + fraction).Format(time.RFC3339Nano)
	}
	// One in eleven of these posts does not exist.
	drawPostID := func() string { return formatID("p", drawIndex(postCount*11/10)*7919%(postCount*11/10)) }

	var output bytes.Buffer
	encoder := json.NewEncoder(&output)
	writeRecord := func(record map[string]any) {
		if err := encoder.Encode(record); err != nil {
			t.Fatal(err)
		}
	}
	writePost := func(id, quote string) {
		record := map[string]any{
			"collection": "posts", "id": id, "owner": formatID("u", drawIndex(userCount)),
			"topic": formatID("t", drawIndex(topicCount)), "created_at": drawTime(), "text": drawText(),
		}
		if quote != "" {
			record["quote"] = quote
		}
		writeRecord(record)
	}
	writePost("self", "self")
	writePost("cycle-a", "cycle-b")
	writePost("cycle-b", "cycle-a")
	for post := range postCount {
		writePost(formatID("p", post), []string{"", "", drawPostID()}[random.IntN(3)])
		for range likeCount / postCount {
			writeRecord(map[string]any{"collection": "likes", "owner": formatID("u", drawIndex(userCount+10)), "post": drawPostID(), "created_at": drawTime()})
		}
		switch random.IntN(30) {
		case 0:
			writePost(formatID("p", random.IntN(post+1)), drawPostID())
		case 1, 2:
			writeRecord(map[string]any{"collection": "moderation", "post": drawPostID(), "label": random.IntN(3)})
		case 3, 4:
			owner := formatID("u", random.IntN(userCount/3)*3+random.IntN(2))
			writeRecord(map[string]any{"collection": "profiles", "id": owner, "owner": owner, "name": []string{"", "Ann"}[random.IntN(2)], "bio": drawText()})
		}
	}
	return output.Bytes()
}
