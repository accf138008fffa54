package workload

import (
	"errors"
	"fmt"
	"slices"
)

const (
	maxPageSize = 100
	// maxHistoryDays keeps every dataset timestamp after the year 1.
	maxHistoryDays         = 700_000
	maxSessionPauseSeconds = 86_400
)

// validator collects one error for each field that is out of range.
type validator struct{ errors []error }

func (v *validator) require(valid bool, field string, value any, expected string) {
	if !valid {
		v.errors = append(v.errors, fmt.Errorf("%s is %v, expected %s", field, value, expected))
	}
}

func (v *validator) checkProbability(field string, value float64) {
	v.require(value >= 0 && value <= 1, field, value, "a probability from 0 to 1")
}

func (v *validator) checkSkew(field string, skew Skew) {
	v.require(skew.Exponent >= 0, field+".exponent", skew.Exponent, ">= 0")
	v.require(skew.OffsetRatio >= 0, field+".offset_ratio", skew.OffsetRatio, ">= 0")
}

func (v *validator) checkSize(field string, size Size, limit float64) {
	v.require(size.Median >= 1 && size.Median <= size.Max, field+".median", size.Median, fmt.Sprintf("1 to max (%v)", size.Max))
	v.require(size.Sigma >= 0, field+".sigma", size.Sigma, ">= 0")
	v.require(size.Max <= limit, field+".max", size.Max, fmt.Sprintf("<= %.0f", limit))
}

func (v *validator) checkSelector(field string, selector PostSelector) {
	v.checkProbability(field+".recent_probability", selector.RecentProbability)
	v.require(selector.MedianDistance >= 1, field+".median_distance", selector.MedianDistance, ">= 1")
}

func (v *validator) checkMix(field string, mix any, weights []float64) {
	v.require(slices.Min(weights) >= 0 && slices.Max(weights) > 0, field, fmt.Sprintf("%+v", mix), "weights >= 0 with a sum > 0")
}

func (s *Spec) validate() error {
	var v validator
	v.require(s.Seed >= 0 && s.Seed < 1<<53, "seed", s.Seed, "0 to 2^53-1")
	s.Dataset.validate(&v)
	s.Reads.validate(&v)
	v.require(s.Reads.Mix.FollowingTimeline == 0 || s.Dataset.HasFollows(), "reads.mix.following_timeline", s.Reads.Mix.FollowingTimeline,
		"0 without dataset.follows")
	s.Writes.validate(&v)
	s.Viral.validate(&v)
	return errors.Join(v.errors...)
}

func (s *DatasetSpec) validate(v *validator) {
	v.require(s.UserCount >= 1, "dataset.user_count", s.UserCount, ">= 1")
	v.require(s.PostCount >= 1, "dataset.post_count", s.PostCount, ">= 1")
	v.require(s.LikeCount >= 0, "dataset.like_count", s.LikeCount, ">= 0")
	v.require(s.ModerationCount >= 0 && s.ModerationCount <= s.PostCount, "dataset.moderation_count", s.ModerationCount,
		fmt.Sprintf("0 to post_count (%d)", s.PostCount))
	v.require(s.TopicCount >= 1, "dataset.topic_count", s.TopicCount, ">= 1")
	v.require(s.HistoryDays > 0 && s.HistoryDays <= maxHistoryDays, "dataset.history_days", s.HistoryDays,
		fmt.Sprintf("> 0 and <= %d", maxHistoryDays))
	v.checkSkew("dataset.author_skew", s.AuthorSkew)
	v.checkSkew("dataset.topic_skew", s.TopicSkew)
	v.checkSkew("dataset.liked_post_skew", s.LikedPostSkew)
	v.checkSkew("dataset.liker_skew", s.LikerSkew)
	v.checkProbability("dataset.quote_probability", s.QuoteProbability)
	v.checkSelector("dataset.quote_target", s.QuoteTarget)
	v.checkSize("dataset.post_text_bytes", s.PostTextBytes, maxTextBytes)
	v.checkSize("dataset.profile_text_bytes", s.ProfileTextBytes, maxTextBytes)
	if s.HasFollows() {
		v.require(s.Follows.FollowerCount >= 1 && s.Follows.FollowerCount <= s.UserCount, "dataset.follows.follower_count", s.Follows.FollowerCount,
			fmt.Sprintf("1 to user_count (%d)", s.UserCount))
		v.checkSize("dataset.follows.follow_count", s.Follows.FollowCount, MaxFollowCount)
		v.checkSkew("dataset.follows.followed_skew", s.Follows.FollowedSkew)
	}
}

func (s *ReadSpec) validate(v *validator) {
	v.checkMix("reads.mix", s.Mix, s.Mix.weights())
	v.require(len(s.PageSizes) > 0 && slices.Min(s.PageSizes) >= 1 && slices.Max(s.PageSizes) <= maxPageSize,
		"reads.page_sizes", s.PageSizes, fmt.Sprintf("a non-empty array of integers from 1 to %d", maxPageSize))
	v.checkSkew("reads.topic_skew", s.TopicSkew)
	v.checkSkew("reads.author_skew", s.AuthorSkew)
	v.checkSkew("reads.viewer_skew", s.ViewerSkew)
	v.require(s.NextPageProbability >= 0 && s.NextPageProbability < 1, "reads.next_page_probability", s.NextPageProbability, ">= 0 and < 1")
	v.require(s.RefreshProbability >= 0 && s.RefreshProbability < 1, "reads.refresh_probability", s.RefreshProbability, ">= 0 and < 1")
	v.checkProbability("reads.history_start_probability", s.HistoryStartProbability)
	v.require(s.RankRotationSeconds >= 0, "reads.rank_rotation_seconds", s.RankRotationSeconds, ">= 0")
	v.require(s.MaxRootAgeMilliseconds >= 1, "reads.max_root_age_ms", s.MaxRootAgeMilliseconds, ">= 1")
	if pause := s.SessionPauseSeconds; pause != nil {
		v.require(*pause > 0 && *pause <= maxSessionPauseSeconds, "reads.session_pause_seconds", *pause, fmt.Sprintf("> 0 and <= %d", maxSessionPauseSeconds))
	}
}

func (s *WriteSpec) validate(v *validator) {
	v.checkMix("writes.mix", s.Mix, s.Mix.weights())
	v.checkProbability("writes.like_from_page_probability", s.LikeFromPageProbability)
	v.checkSelector("writes.like_target", s.LikeTarget)
	v.checkSelector("writes.delete_target", s.DeleteTarget)
	v.checkSelector("writes.moderation_target", s.ModerationTarget)
	v.checkSkew("writes.profile_skew", s.ProfileSkew)
	v.checkProbability("writes.history_delete_probability", s.HistoryDeleteProbability)
	v.checkProbability("writes.history_unlike_probability", s.HistoryUnlikeProbability)
}

func (s *ViralSpec) validate(v *validator) {
	v.require(s.PostCount >= 0 && s.PostCount <= reservedViralPosts, "viral.post_count", s.PostCount, fmt.Sprintf("0 to %d", reservedViralPosts))
	v.require(s.LikesPerMinute >= 0, "viral.likes_per_minute", s.LikesPerMinute, ">= 0")
	v.require(s.LifetimeSeconds > 0, "viral.lifetime_seconds", s.LifetimeSeconds, "> 0")
	v.checkProbability("viral.quote_probability", s.QuoteProbability)
	v.checkProbability("viral.read_probability", s.ReadProbability)
}
