package demo

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

const (
	welcomeTopic = "welcome"
	// samplePostInterval is the mean time between two sample posts of one topic.
	samplePostInterval = 40 * time.Minute
	maxSampleLikeCount = 12
)

var sampleNames = map[string]string{"ada": "Ada Okafor", "layla": "ليلى حداد", "mei": "Mei Tanaka", "noa": "נועה לוי", "tomas": "Tomás Reyes"}

// sampleTopicAuthors write the posts of sampleTopics in turn.
var sampleTopicAuthors = []string{"ada", "mei", "tomas", "noa", "layla"}

type samplePost struct {
	owner, text string
	// quote is the id of the quoted post, or nil.
	quote any
}

// welcomePosts is ordered newest first.
var welcomePosts = []samplePost{
	{"mei", "Your browser has checked every post, author and like count here against a root that a quorum signed.", nil},
	{"tomas", "Try it: make replica 0 lie with the switch above.", formatPostID(welcomeTopic, 3)},
	{"layla", "كل منشور في هذه الصفحة تم التحقق منه داخل متصفحك.", nil},
	{"ada", "A replica cannot leave a post out. The proof covers the gaps between posts too.", nil},
	{"tomas", "<script>alert(1)</script> and <b>markup</b> stay text.", nil},
	{"noa", "גם טקסט מימין לשמאל מאומת, בית אחר בית.", nil},
	{"mei", "Open another topic or an author, and scroll: each page is one request and one proof.", nil},
}

// sampleTopic has a post for each pair of a template and a subject. Their counts must be coprime.
type sampleTopic struct {
	name                string
	templates, subjects []string
}

var sampleTopics = []sampleTopic{
	{
		name: "travel",
		templates: []string{
			"Just arrived in %s. Where should I have breakfast?",
			"Three days in %s were not enough.",
			"Walked across %s without a map today, and got lost only twice.",
			"It has rained in %s all week, so I now know every museum.",
			"The best view of %s is at six in the morning, before anyone else is up.",
			"Is %s worth a visit in winter?",
			"Missed my bus out of %s. Staying another night, with no regrets.",
			"Found a tiny bookshop in %s and lost the whole afternoon.",
		},
		subjects: []string{"Lisbon", "Kyoto", "Nairobi", "Oaxaca", "Tbilisi", "Hanoi", "Bergen", "Marrakesh", "Montreal"},
	},
	{
		name: "cooking",
		templates: []string{
			"Made %s for the first time. The kitchen may recover by Sunday.",
			"What do you serve with %s?",
			"My grandmother's recipe for %s gives no quantities at all.",
			"Cooked %s for six. Four people came, and nothing is left.",
			"Fifth attempt at %s, and the first that I would show anyone.",
			"The secret of good %s is more time and less heat.",
			"Swapped a jar of jam for my neighbor's %s. A good trade.",
			"Leftover %s for lunch, and it is even better today.",
		},
		subjects: []string{"ramen", "risotto", "jollof rice", "shakshuka", "dal", "focaccia", "pozole", "bibimbap", "lentil soup"},
	},
}

func (t sampleTopic) listPosts() []samplePost {
	posts := make([]samplePost, len(t.templates)*len(t.subjects))
	for index := range posts {
		posts[index].owner = sampleTopicAuthors[index%len(sampleTopicAuthors)]
		posts[index].text = fmt.Sprintf(t.templates[index%len(t.templates)], t.subjects[index%len(t.subjects)])
	}
	return posts
}

func listTopics() []string {
	topics := []string{welcomeTopic}
	for _, topic := range sampleTopics {
		topics = append(topics, topic.name)
	}
	return topics
}

func formatPostID(topic string, index int) string { return fmt.Sprint(topic, index) }

// listSampleRecords returns the profiles, posts and likes that the page starts with, as records of
// `proofjoin import`. All are dated before now. The likes are those of the first userCount generated users.
func listSampleRecords(now time.Time, userCount int) []proofjoin.Fields {
	var records []proofjoin.Fields
	for owner, name := range sampleNames {
		records = append(records, proofjoin.Fields{"collection": "profiles", "id": owner, "owner": owner, "name": name, "bio": ""})
	}
	appendTopic := func(topic string, posts []samplePost) {
		createdAt := now.Truncate(time.Second)
		for index, post := range posts {
			id := formatPostID(topic, index)
			createdAt = createdAt.Add(-samplePostInterval/2 - rand.N(samplePostInterval).Truncate(time.Millisecond))
			records = append(records, proofjoin.Fields{
				"collection": "posts", "id": id, "owner": post.owner, "topic": topic, "created_at": createdAt, "text": post.text, "quote": post.quote,
			})
			for _, user := range rand.Perm(userCount)[:rand.N(maxSampleLikeCount+1)] {
				records = append(records, proofjoin.Fields{"collection": "likes", "owner": workload.UserID(user), "post": id, "created_at": createdAt})
			}
		}
	}
	appendTopic(welcomeTopic, welcomePosts)
	for _, topic := range sampleTopics {
		appendTopic(topic.name, topic.listPosts())
	}
	return records
}
