package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"time"
)

const likesPerBlock = 5000

// feedReader is the server and the client of one system.
type feedReader interface {
	// ProveFeed returns a response that is valid until the next call.
	ProveFeed(r request) ([]byte, error)
	// VerifyFeed verifies a response and runs the join on it. The returned function, which is not
	// timed, converts the result to the model's form.
	VerifyFeed(r request, response []byte) (func() feed, error)
}

// likeWriter is the write path of one system.
type likeWriter interface {
	// PrepareBlock does the clients' work. The returned function applies the block and computes the root.
	PrepareBlock(likes []like) (func() error, error)
	GetLikeCount(postID uint64) (uint64, error)
}

// variant is one configuration of a system. writer is nil if another variant has the same write path.
type variant struct {
	name   string
	reader feedReader
	writer likeWriter
}

type checkResult struct {
	proofSizes, responseSizes []int
	viewerLikeCount           int
	// wrongAnswerCount counts the responses that verify with one changed byte and give another feed.
	wrongAnswerCount int
}

// checkFeeds verifies every feed, compares it with the model, and verifies it again with one byte
// changed. The proof size is the response size minus the model's payload size, which is the same
// for all systems.
func checkFeeds(reader feedReader, data *dataset, requests []request) (result checkResult, err error) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, r := range requests {
		response, err := reader.ProveFeed(r)
		if err != nil {
			return result, fmt.Errorf("prove request %+v: %w", r, err)
		}
		getFeed, err := reader.VerifyFeed(r, response)
		if err != nil {
			return result, fmt.Errorf("verify request %+v: %w", r, err)
		}
		expected := data.buildExpectedFeed(r)
		if !getFeed().Equal(expected) {
			return result, fmt.Errorf("feed for request %+v differs from the model", r)
		}
		result.responseSizes = append(result.responseSizes, len(response))
		result.proofSizes = append(result.proofSizes, len(response)-expected.getPayloadSize())
		for _, liked := range expected.viewerLikes {
			if liked {
				result.viewerLikeCount++
			}
		}
		response[random.IntN(len(response))] ^= byte(1 + random.IntN(255))
		if getFeed, err = reader.VerifyFeed(r, response); err == nil && !getFeed().Equal(expected) {
			result.wrongAnswerCount++
		}
	}
	return result, nil
}

// runOnSingleCore calls run with GOMAXPROCS 1 and the collector off. The process holds all systems,
// so a collection would charge each for the heaps of the others.
func runOnSingleCore(run func() error) error {
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	return run()
}

// measureReads returns the median times to build and to verify a response.
func measureReads(reader feedReader, requests []request) (prove, verify time.Duration, err error) {
	var proveTimes, verifyTimes []time.Duration
	err = runOnSingleCore(func() error {
		for _, r := range requests {
			start := time.Now()
			response, proveErr := reader.ProveFeed(r)
			proved := time.Now()
			_, verifyErr := reader.VerifyFeed(r, response)
			proveTimes, verifyTimes = append(proveTimes, proved.Sub(start)), append(verifyTimes, time.Since(proved))
			if err := errors.Join(proveErr, verifyErr); err != nil {
				return err
			}
		}
		return nil
	})
	return getPercentile(proveTimes, 50), getPercentile(verifyTimes, 50), err
}

// measureLikes applies blockCount blocks of new likes and returns the likes per second. It adds
// them to increments, which holds those of earlier calls, and checks the resulting counts.
func measureLikes(writer likeWriter, data *dataset, blockCount int, increments map[uint64]uint64) (float64, error) {
	likes := data.generateLikes(blockCount * likesPerBlock)
	var blocks []func() error
	for block := range slices.Chunk(likes, likesPerBlock) {
		apply, err := writer.PrepareBlock(block)
		if err != nil {
			return 0, err
		}
		blocks = append(blocks, apply)
	}
	var elapsed time.Duration
	err := runOnSingleCore(func() (err error) {
		start := time.Now()
		for _, apply := range blocks {
			err = errors.Join(err, apply())
		}
		elapsed = time.Since(start)
		return err
	})
	if err != nil {
		return 0, err
	}
	for _, newLike := range likes {
		increments[newLike.postID]++
	}
	for postID, increment := range increments {
		if actual, err := writer.GetLikeCount(postID); err != nil {
			return 0, err
		} else if expected := data.likeCounts[postID] + increment; actual != expected {
			return 0, fmt.Errorf("like count of post %d is %d, expected %d", postID, actual, expected)
		}
	}
	return float64(len(likes)) / elapsed.Seconds(), nil
}

// getPercentile uses the nearest-rank method.
func getPercentile[T cmp.Ordered](samples []T, percent int) T {
	return slices.Sorted(slices.Values(samples))[(len(samples)*percent+99)/100-1]
}
