package segment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
)

var errRemoved = errors.New("segment was removed")

// ListNumbers returns the numbers of the segments, sealed or not, that no commit has removed.
func (s *Set) ListNumbers() []uint32 {
	return s.selectNumbers(func(*file) bool { return true })
}

// ListTruncated returns the numbers of the segments that Open found missing or too short; see Options.AllowsTruncated.
func (s *Set) ListTruncated() []uint32 {
	return s.selectNumbers(func(f *file) bool { return f.isTruncated })
}

func (s *Set) selectNumbers(isSelected func(*file) bool) (numbers []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listed := range *s.files.Load() {
		if listed != nil && !listed.isRemoved && isSelected(listed) {
			numbers = append(numbers, listed.number)
		}
	}
	return numbers
}

// Scrub returns ErrCorrupt if the file of a segment is missing, or if its written bytes fail a checksum. It calls onProgress with the
// length of each read. Appends and commits may run meanwhile, and it returns nil once a commit has removed the segment.
func (s *Set) Scrub(ctx context.Context, number uint32, onProgress func(byteCount int64) error) error {
	s.mutex.Lock()
	source, err := s.findFile(number)
	isPresent := err == nil && !source.isRemoved
	if isPresent {
		source.referenceCount++
	}
	s.mutex.Unlock()
	if !isPresent {
		return nil
	}
	defer s.releaseFiles([]*file{source})
	isRemoved := func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return source.isRemoved
	}
	err = s.scanFile(ctx, source, func(byteCount int64, _ []Location, _ [][]byte) error {
		if isRemoved() {
			return errRemoved
		}
		return onProgress(byteCount)
	})
	// The open file stays readable after its deletion, but only until the next Open.
	if _, statErr := s.fs.Stat(s.getPath(number)); err == nil && errors.Is(statErr, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, statErr)
	}
	if isRemoved() {
		return nil
	}
	return err
}
