// Package workload generates a social dataset and its traffic from a workload file.
//
// A [Dataset] is a pure function of the file and the scale: every document is computed from the seed and its own
// index, so nothing is stored and shards are independent. [Reads] and [Writes] draw the requests of one generator
// process. The package performs no network I/O. docs/workloads.md specifies the file format.
package workload

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
	"github.com/proofjoin/proofjoin/workloads"
)

// Spec is a workload file. A field with the tag option omitzero is optional, and its zero value keeps the meaning
// that files had before it was added. Every other field is required.
type Spec struct {
	Name    string      `json:"name"`
	Seed    int64       `json:"seed"`
	Dataset DatasetSpec `json:"dataset"`
	Reads   ReadSpec    `json:"reads"`
	Writes  WriteSpec   `json:"writes"`
	Viral   ViralSpec   `json:"viral"`
}

// DatasetSpec describes the documents at scale 1.
type DatasetSpec struct {
	UserCount        int64        `json:"user_count"`
	PostCount        int64        `json:"post_count"`
	LikeCount        int64        `json:"like_count"`
	ModerationCount  int64        `json:"moderation_count"`
	TopicCount       int64        `json:"topic_count"`
	HistoryDays      float64      `json:"history_days"`
	AuthorSkew       Skew         `json:"author_skew"`
	TopicSkew        Skew         `json:"topic_skew"`
	LikedPostSkew    Skew         `json:"liked_post_skew"`
	LikerSkew        Skew         `json:"liker_skew"`
	QuoteProbability float64      `json:"quote_probability"`
	QuoteTarget      PostSelector `json:"quote_target"`
	PostTextBytes    Size         `json:"post_text_bytes"`
	ProfileTextBytes Size         `json:"profile_text_bytes"`
	Follows          FollowSpec   `json:"follows,omitzero"`
	// RealisticText makes bodies compress like English. They are otherwise random characters.
	RealisticText bool `json:"realistic_text,omitzero"`
}

// ReadSpec describes the feed requests.
type ReadSpec struct {
	Mix                     ReadMix  `json:"mix"`
	PageSizes               []int    `json:"page_sizes"`
	TopicSkew               Skew     `json:"topic_skew"`
	AuthorSkew              Skew     `json:"author_skew"`
	ViewerSkew              Skew     `json:"viewer_skew"`
	NextPageProbability     float64  `json:"next_page_probability"`
	RefreshProbability      float64  `json:"refresh_probability"`
	HistoryStartProbability float64  `json:"history_start_probability"`
	RankRotationSeconds     float64  `json:"rank_rotation_seconds"`
	MaxRootAgeMilliseconds  int64    `json:"max_root_age_ms"`
	SessionPauseSeconds     *float64 `json:"session_pause_seconds,omitzero"`
}

// ReadMix holds the weight of each page kind.
type ReadMix struct {
	TopicTimeline     float64 `json:"topic_timeline"`
	AuthorTimeline    float64 `json:"author_timeline"`
	LikedPosts        float64 `json:"liked_posts"`
	FollowingTimeline float64 `json:"following_timeline,omitzero"`
}

// weights is indexed by reference.PageKind.
func (m ReadMix) weights() []float64 {
	return []float64{m.TopicTimeline, m.AuthorTimeline, m.LikedPosts, m.FollowingTimeline}
}

// WriteSpec describes the writes.
type WriteSpec struct {
	Mix                     WriteMix     `json:"mix"`
	LikeFromPageProbability float64      `json:"like_from_page_probability"`
	LikeTarget              PostSelector `json:"like_target"`
	DeleteTarget            PostSelector `json:"delete_target"`
	ModerationTarget        PostSelector `json:"moderation_target"`
	ProfileSkew             Skew         `json:"profile_skew"`
	// These are the probabilities that a post deletion and an unlike take a dataset document of any age.
	HistoryDeleteProbability float64 `json:"history_delete_probability,omitzero"`
	HistoryUnlikeProbability float64 `json:"history_unlike_probability,omitzero"`
}

// WriteMix holds the weight of each write kind.
type WriteMix struct {
	Like          float64 `json:"like"`
	Unlike        float64 `json:"unlike"`
	Post          float64 `json:"post"`
	PostDelete    float64 `json:"post_delete"`
	ProfileUpdate float64 `json:"profile_update"`
	Moderation    float64 `json:"moderation"`
}

// weights is indexed by WriteKind.
func (m WriteMix) weights() []float64 {
	return []float64{m.Like, m.Unlike, m.Post, m.PostDelete, m.ProfileUpdate, m.Moderation}
}

// ViralSpec describes the posts that receive a fixed rate of likes.
type ViralSpec struct {
	PostCount        int64   `json:"post_count"`
	LikesPerMinute   float64 `json:"likes_per_minute"`
	LifetimeSeconds  float64 `json:"lifetime_seconds"`
	QuoteProbability float64 `json:"quote_probability"`
	ReadProbability  float64 `json:"read_probability"`
}

// Skew is a Zipf-like distribution over n ranks whose first OffsetRatio*n ranks are about equally frequent.
type Skew struct {
	Exponent    float64 `json:"exponent"`
	OffsetRatio float64 `json:"offset_ratio"`
}

// Size is a log-normal distribution of byte or follow counts, clamped to 1..Max.
type Size struct {
	Median float64 `json:"median"`
	Sigma  float64 `json:"sigma"`
	Max    float64 `json:"max"`
}

// PostSelector draws a post by recency with probability RecentProbability, and by popularity otherwise.
type PostSelector struct {
	RecentProbability float64 `json:"recent_probability"`
	MedianDistance    float64 `json:"median_distance"`
}

// Default returns the bundled workload, workloads/social.json.
func Default() *Spec {
	spec, err := Parse([]byte(workloads.Social))
	if err != nil {
		panic(fmt.Sprintf("bundled workload is invalid: %v", err))
	}
	return spec
}

// Load reads and validates the workload file at path.
func Load(path string) (*Spec, error) {
	data, err := configfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read workload file: %w", err)
	}
	spec, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("workload file %s: %w", path, err)
	}
	return spec, nil
}

// Parse decodes a workload file. An unknown, missing or out-of-range field is an error that names the field.
func Parse(data []byte) (*Spec, error) {
	spec := new(Spec)
	file, err := strictjson.Decode(data, configfile.MaxBytes, spec)
	if err != nil {
		return nil, err
	}
	if err := requireFields(file, reflect.TypeFor[Spec](), ""); err != nil {
		return nil, err
	}
	if err := spec.validate(); err != nil {
		return nil, err
	}
	return spec, nil
}

// requireFields returns an error unless the object at path has every required field of the struct objectType.
func requireFields(file *strictjson.File, objectType reflect.Type, path string) error {
	for field := range objectType.Fields() {
		name, isOptional := strings.CutSuffix(field.Tag.Get("json"), ",omitzero")
		fieldPath := strictjson.JoinPath(path, name)
		if isOptional && !file.HasKey(fieldPath) {
			continue
		}
		if !file.HasValue(fieldPath) {
			return file.Errorf(fieldPath, "a value is required")
		}
		if field.Type.Kind() == reflect.Struct {
			if err := requireFields(file, field.Type, fieldPath); err != nil {
				return err
			}
		}
	}
	return nil
}
