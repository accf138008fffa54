package segment

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"unsafe"
)

func TestZeroRunEqualsLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20000 {
		word, length := random.Uint64()&random.Uint64()&random.Uint64()<<random.IntN(65), 1+random.IntN(1<<random.IntN(7))
		expected := 0
		for expected+length <= unitsPerWord && word>>expected&(1<<length-1) != 0 {
			expected++
		}
		if expected+length > unitsPerWord {
			expected = unitsPerWord
		}
		if actual := findZeroRun(word, length); actual != expected {
			t.Fatalf("the first run of %d zeros in %064b starts at %d, expected %d", length, word, actual, expected)
		}
	}
}

// The goroutines hold more than the arena has, and some buffers exceed a word, so both kinds of buffer occur.
func TestConcurrentBuffersAreAlignedAndDisjoint(t *testing.T) {
	arena := newBufferArena()
	var group sync.WaitGroup
	for worker := range 4 {
		group.Go(func() {
			random := rand.New(rand.NewPCG(2, uint64(worker)))
			var buffers [100]readBuffer
			for step := range 600 {
				index := step % len(buffers)
				buffer, marker := &buffers[index], []byte{byte(4*index + worker)}
				if bytes.Count(buffer.memory, marker) != len(buffer.memory) {
					t.Errorf("a buffer of %d bytes was overwritten", len(buffer.memory))
				}
				buffer.release()
				byteCount := 1 + random.IntN(maxArenaBufferBytes*9/8>>random.IntN(3))
				*buffer = arena.allocateBuffer(byteCount)
				if address := uintptr(unsafe.Pointer(&buffer.memory[0])); len(buffer.memory) != byteCount || address%alignment != 0 {
					t.Errorf("the buffer has %d bytes at %#x, expected %d at an aligned address", len(buffer.memory), address, byteCount)
				}
				copy(buffer.memory, bytes.Repeat(marker, byteCount))
			}
			for index := range buffers {
				buffers[index].release()
			}
		})
	}
	group.Wait()
	if used := getUsedUnits(arena); slices.Max(used) != 0 {
		t.Errorf("the used units are %x after every release, expected none", used)
	}
}

func getUsedUnits(arena *bufferArena) (words []uint64) {
	for index := range arena.usedUnits {
		words = append(words, arena.usedUnits[index].Load())
	}
	return words
}
