package workload

import (
	"strconv"
	"strings"
)

// PostNumber is a post ID as a 60-bit integer: 42 bits of Unix milliseconds, then 18 bits that separate the posts of
// one millisecond. Numbers and their IDs have the same order. Zero means no post.
type PostNumber uint64

const (
	postIDLength = 10
	// postIDAlphabet is in ascending byte order.
	postIDAlphabet = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz"
	// A live post's 18 low bits are a sequence number, then the index of its generator process.
	postSuffixBits = 18
	processBits    = 12

	// MaxProcesses is the largest number of generator processes in one run.
	MaxProcesses = 1 << processBits
)

// ID returns the post's document ID, or "" for zero.
func (n PostNumber) ID() string {
	if n == 0 {
		return ""
	}
	var id [postIDLength]byte
	for index := postIDLength - 1; index >= 0; index-- {
		id[index] = postIDAlphabet[n&63]
		n >>= 6
	}
	return string(id[:])
}

// postIDDigits maps a byte to its index in postIDAlphabet, or to -1.
var postIDDigits = func() (digits [256]int8) {
	for value := range digits {
		digits[value] = int8(strings.IndexByte(postIDAlphabet, byte(value)))
	}
	return digits
}()

// ParsePostID is the inverse of [PostNumber.ID]. It returns zero for an ID that no generator produces.
func ParsePostID[Text string | []byte](id Text) PostNumber {
	if len(id) != postIDLength {
		return 0
	}
	var number PostNumber
	for index := range len(id) {
		digit := postIDDigits[id[index]]
		if digit < 0 {
			return 0
		}
		number = number<<6 | PostNumber(digit)
	}
	return number
}

// UserID returns the ID of the user with the given index: u0, u1 and so on.
func UserID(user int) string { return formatID('u', user) }

// TopicID returns the ID of the topic with the given index: t0, t1 and so on.
func TopicID(topic int) string { return formatID('t', topic) }

// FindUser returns the index of the dataset user with the given ID.
func (d *Dataset) FindUser(id string) (user int, found bool) { return parseID('u', id, d.UserCount) }

// FindTopic returns the index of the dataset topic with the given ID.
func (d *Dataset) FindTopic(id string) (topic int, found bool) { return parseID('t', id, d.TopicCount) }

// FindPost returns the index of the dataset post with the given number.
func (d *Dataset) FindPost(number PostNumber) (post int, found bool) {
	if number < d.firstPostNumber || (number-d.firstPostNumber)%d.postNumberStride != 0 {
		return 0, false
	}
	index := (number - d.firstPostNumber) / d.postNumberStride
	return int(index), index < PostNumber(d.PostCount)
}

// PostNumber returns the number of the dataset post with the given index.
func (d *Dataset) PostNumber(post int) PostNumber {
	return d.firstPostNumber + PostNumber(post)*d.postNumberStride
}

func formatID(prefix byte, index int) string {
	buffer := [20]byte{prefix}
	return string(strconv.AppendInt(buffer[:1], int64(index), 10))
}

func parseID(prefix byte, id string, count int) (int, bool) {
	if id == "" {
		return 0, false
	}
	index, err := strconv.Atoi(id[1:])
	return index, err == nil && index >= 0 && index < count && formatID(prefix, index) == id
}
