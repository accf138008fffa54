package batchsha

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

const longMessageBytes = 1 << 20

type namedFeatures struct {
	name string
	features
}

// listSupportedFeatures returns each subset of this CPU's features that selects other kernels.
func listSupportedFeatures() (supported []namedFeatures) {
	cpu := detectFeatures()
	for _, candidate := range []namedFeatures{
		{"portable", features{}},
		{"sha-ni", features{hasSHANI: true}},
		{"avx-512", features{hasAVX512: true}},
		{"both", features{hasAVX512: true, hasSHANI: true}},
	} {
		if (cpu.hasAVX512 || !candidate.hasAVX512) && (cpu.hasSHANI || !candidate.hasSHANI) {
			supported = append(supported, candidate)
		}
	}
	return supported
}

func runWithEachKernel[T interface{ Run(string, func(T)) bool }](t T, run func(T)) {
	defer func(previous kernelSet) { selected = previous }(selected)
	for _, cpu := range listSupportedFeatures() {
		selected = selectKernels(cpu.features)
		t.Run(cpu.name, run)
	}
}

func generateBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// mapGuardedPage returns a page between two that fault on any access.
func mapGuardedPage(t *testing.T) []byte {
	pageBytes := os.Getpagesize()
	mapping, err := unix.Mmap(-1, 0, 3*pageBytes, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(mapping) })
	page := mapping[pageBytes : 2*pageBytes : 2*pageBytes]
	if err := unix.Mprotect(page, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	return page
}

// sliceAtEdge returns the first or the last length bytes of page.
func sliceAtEdge(page []byte, length int, isAtEnd bool) []byte {
	if isAtEnd {
		return page[len(page)-length:]
	}
	return page[:length:length]
}

// checkBatch hashes count messages of length that it builds in buffer. The outputs after count are nil.
func checkBatch(t *testing.T, buffer []byte, length, count int, outputs *[LaneCount]*Hash) {
	stride := BlockBytes * CountBlocks(length)
	copy(buffer, generateBytes(byte(length), len(buffer)))
	var expected [LaneCount]Hash
	for index := range count {
		expected[index] = sha256.Sum256(buffer[index*stride:][:length])
		padMessage(buffer[index*stride:], length)
	}
	original := bytes.Clone(buffer)
	HashBatch(buffer, CountBlocks(length), count, outputs)
	for index, output := range outputs[:count] {
		if *output != expected[index] {
			t.Fatalf("message %d of %d, of %d bytes, has hash %x, expected %x", index, count, length, *output, expected[index])
		}
	}
	if !bytes.Equal(buffer, original) {
		t.Fatalf("HashBatch changed %d messages of %d bytes", count, length)
	}
}

func TestHashBatchEqualsStandardLibrary(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T) {
		for length := range 5 * BlockBytes {
			for count := range LaneCount + 1 {
				var outputs [LaneCount]*Hash
				for index := range count {
					outputs[index] = new(Hash)
				}
				checkBatch(t, make([]byte, count*BlockBytes*CountBlocks(length)), length, count, &outputs)
			}
		}
	})
}

func checkHasher(t *testing.T, hasher *Hasher, messages [][]byte) {
	hashes := make([]Hash, len(messages))
	for index, message := range messages {
		if len(message)%3 == index%3 {
			padded := append(bytes.Clone(message), generateBytes(0, MaxPaddingBytes)...)
			PadWithSlack(padded, len(message))
			hasher.SubmitPadded(padded[:BlockBytes*CountBlocks(len(message))], &hashes[index])
		} else {
			hasher.Submit(message, &hashes[index])
		}
	}
	hasher.Flush()
	for index, message := range messages {
		var single Hash
		Sum(message, &single)
		if expected := sha256.Sum256(message); hashes[index] != expected || single != expected {
			t.Fatalf("message %d of %d, of %d bytes, has hash %x, and %x alone, expected %x", index, len(messages), len(message), hashes[index], single, expected)
		}
	}
}

func TestHasherEqualsStandardLibrary(t *testing.T) {
	data := generateBytes(1, longMessageBytes+LaneCount)
	runWithEachKernel(t, func(t *testing.T) {
		var hasher Hasher
		for length := range 5 * BlockBytes {
			var messages [][]byte
			for index := range LaneCount + 2 {
				checkHasher(t, &hasher, messages)
				messages = append(messages, data[index:][:length])
			}
		}
		random := rand.New(rand.NewPCG(1, 2))
		for range 60 {
			messages, maxExponent := make([][]byte, random.IntN(60)), 1+random.IntN(21)
			for index := range messages {
				messages[index] = data[random.IntN(LaneCount):][:random.IntN(1+1<<random.IntN(maxExponent))]
			}
			checkHasher(t, &hasher, messages)
		}
		checkHasher(t, &hasher, [][]byte{data[:33], data[:longMessageBytes], data[1:][:longMessageBytes-1]})
	})
}

func TestKernelsStayInsideBuffers(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T) {
		messagePage := mapGuardedPage(t)
		var outputPages [LaneCount][]byte
		for index := range outputPages {
			outputPages[index] = mapGuardedPage(t)
		}
		for _, isAtEnd := range []bool{false, true} {
			var hasher Hasher
			var outputs [LaneCount]*Hash
			for count := 1; count <= LaneCount; count++ {
				outputs[count-1] = (*Hash)(sliceAtEdge(outputPages[count-1], sha256.Size, isAtEnd))
				for length := range 4*BlockBytes - lengthBytes {
					checkBatch(t, sliceAtEdge(messagePage, count*BlockBytes*CountBlocks(length), isAtEnd), length, count, &outputs)
					for index, output := range outputs[:count] {
						hasher.Submit(sliceAtEdge(messagePage, length*(1+index%3), isAtEnd), output)
					}
					hasher.Flush()
					for index, output := range outputs[:count] {
						if expected := sha256.Sum256(sliceAtEdge(messagePage, length*(1+index%3), isAtEnd)); *output != expected {
							t.Fatalf("message %d of %d has hash %x, expected %x", index, count, *output, expected)
						}
					}
				}
			}
		}
	})
}

// FuzzHasher cuts data into messages, each of which starts with a byte that gives its length.
func FuzzHasher(f *testing.F) {
	f.Add(generateBytes(2, 9000))
	f.Add([]byte{0, 0, 1, 2, 3})
	f.Fuzz(func(t *testing.T, data []byte) {
		var messages [][]byte
		for len(data) > 0 {
			length := min(int(data[0])*int(1+data[0]%3), len(data)-1)
			messages = append(messages, data[1:][:length])
			data = data[1+length:]
		}
		defer func(previous kernelSet) { selected = previous }(selected)
		for _, cpu := range listSupportedFeatures() {
			selected = selectKernels(cpu.features)
			checkHasher(t, new(Hasher), messages)
		}
	})
}

func reportCompressionTime(b *testing.B, compressionCount int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*compressionCount), "ns/compression")
}

// BenchmarkHashBatch hashes messages of two blocks, as most nodes have.
func BenchmarkHashBatch(b *testing.B) {
	const length = 100
	messages := make([]byte, LaneCount*BlockBytes*CountBlocks(length))
	var outputs [LaneCount]*Hash
	for index := range outputs {
		outputs[index] = new(Hash)
		padMessage(messages[index*len(messages)/LaneCount:], length)
	}
	for _, count := range []int{1, 2, 6, 8, 10, LaneCount} {
		b.Run(fmt.Sprint("count=", count), func(b *testing.B) {
			runWithEachKernel(b, func(b *testing.B) {
				for b.Loop() {
					HashBatch(messages, CountBlocks(length), count, &outputs)
				}
				reportCompressionTime(b, count*CountBlocks(length))
			})
		})
	}
}

// BenchmarkHasher hashes messages whose lengths are uniform in a range.
func BenchmarkHasher(b *testing.B) {
	data := generateBytes(3, longMessageBytes)
	for _, input := range []struct{ count, minBytes, maxBytes int }{
		{256, 70, 110}, {50, 33, 500}, {8, 33, 4000}, {64, 33, longMessageBytes}, {1, longMessageBytes, longMessageBytes},
	} {
		random := rand.New(rand.NewPCG(3, 4))
		messages, hashes, compressionCount := make([][]byte, input.count), make([]Hash, input.count), 0
		for index := range messages {
			messages[index] = data[:input.minBytes+random.IntN(input.maxBytes-input.minBytes+1)]
			compressionCount += CountBlocks(len(messages[index]))
		}
		b.Run(fmt.Sprintf("count=%d/bytes=%d-%d", input.count, input.minBytes, input.maxBytes), func(b *testing.B) {
			runWithEachKernel(b, func(b *testing.B) {
				var hasher Hasher
				for b.Loop() {
					for index, message := range messages {
						hasher.Submit(message, &hashes[index])
					}
					hasher.Flush()
				}
				reportCompressionTime(b, compressionCount)
			})
		})
	}
}

// padMessage is PadWithSlack for a buffer whose next message starts after CountBlocks(messageBytes) blocks.
func padMessage(buffer []byte, messageBytes int) {
	clear(buffer[messageBytes : BlockBytes*CountBlocks(messageBytes)])
	markTail(buffer, messageBytes, messageBytes)
}
