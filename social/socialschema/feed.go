package socialschema

// Timeline is the kind of page of a feed.
type Timeline int

// The timelines, each newest first.
const (
	// TopicTimeline is the posts of the topic "subject".
	TopicTimeline Timeline = iota
	// AuthorTimeline is the posts of the user "subject".
	AuthorTimeline
	// LikedTimeline is the likes of the user "subject". Each has its post in the join "liked".
	LikedTimeline
	// TimelineCount is the number of timelines.
	TimelineCount
)

const (
	postJoins = `{"name":"author","collection":"profiles","where":[{"field":"owner","parent":"owner"}]},` +
		`{"name":"like_count","collection":"likes","where":[{"field":"post","parent":"id"}],"count":true},` +
		`{"name":"viewer_like","collection":"likes","where":[{"field":"owner","parameter":"viewer"},{"field":"post","parent":"id"}]},` +
		`{"name":"moderation","collection":"moderation","where":[{"field":"post","parent":"id"}]}`
	feedJoins = postJoins + `,{"name":"quoted","collection":"posts","where":[{"field":"id","parent":"quote"}],"join":[` + postJoins + `]}`
)

// GetFeedTemplate returns the query template of a feed. Its parameters are "subject" and "viewer".
// A post has the joins "author", "like_count", "viewer_like", "moderation" and "quoted".
func GetFeedTemplate(timeline Timeline, bypassJoinIndex bool) []byte {
	collection, field, joins := "posts", "owner", feedJoins
	switch timeline {
	case TopicTimeline:
		field = "topic"
	case LikedTimeline:
		collection, joins = "likes", `{"name":"liked","collection":"posts","where":[{"field":"id","parent":"post"}],"join":[`+feedJoins+`]}`
	}
	template := `{"collection":"` + collection + `","where":[{"field":"` + field + `","parameter":"subject"}],` +
		`"order_by":["created_at"],"descending":true,"join":[` + joins + `]`
	if bypassJoinIndex {
		template += `,"bypass_join_index":true`
	}
	return []byte(template + "}")
}
