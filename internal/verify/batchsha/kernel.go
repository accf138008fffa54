package batchsha

// lane is the argument of a kernel for one message. A chaining value has the byte order of a hash, so a message can move to
// another lane or kernel between two calls, and the value after its last block is its hash. The generator knows this layout.
type lane struct {
	blocks *byte
	// input is the chaining value before blocks, and output takes the one after them. They may be the same.
	input, output *Hash
}

// initialState is the chaining value before the first block, from section 5.3.3 of FIPS 180-4.
var initialState = Hash{
	0x6a, 0x09, 0xe6, 0x67, 0xbb, 0x67, 0xae, 0x85, 0x3c, 0x6e, 0xf3, 0x72, 0xa5, 0x4f, 0xf5, 0x3a,
	0x51, 0x0e, 0x52, 0x7f, 0x9b, 0x05, 0x68, 0x8c, 0x1f, 0x83, 0xd9, 0xab, 0x5b, 0xe0, 0xcd, 0x19,
}

// features describes a CPU.
type features struct {
	hasAVX512, hasSHANI bool
	// isHalfWidth is set for AMD Zen 4, which runs a 512-bit instruction in two halves and has a fast SHA-NI.
	isHalfWidth bool
}

// kernelSet says which kernel takes a batch. The zero value is the portable version.
type kernelSet struct {
	// minAVX512Count is the smallest batch that the AVX-512 kernel takes. The SHA-NI kernel takes the smaller ones.
	minAVX512Count int
	// minNarrowCount is the same for the kernel of narrowLaneCount lanes.
	minNarrowCount int
}

// selected is replaced only by tests.
var selected = selectKernels(detectFeatures())

// selectKernels gives a batch to AVX-512, which costs the same for any number of messages, if SHA-NI would take longer.
func selectKernels(cpu features) kernelSet {
	switch {
	case cpu.hasAVX512 && cpu.hasSHANI && cpu.isHalfWidth:
		return kernelSet{minAVX512Count: 13, minNarrowCount: 7}
	case cpu.hasAVX512 && cpu.hasSHANI:
		return kernelSet{minAVX512Count: 9, minNarrowCount: 5}
	case cpu.hasAVX512:
		return kernelSet{minAVX512Count: 1, minNarrowCount: 1}
	case cpu.hasSHANI:
		return kernelSet{minAVX512Count: LaneCount + 1, minNarrowCount: narrowLaneCount + 1}
	}
	return kernelSet{}
}

func (k kernelSet) isPortable() bool { return k.minAVX512Count == 0 }

func (k kernelSet) hasSHANI() bool { return k.minAVX512Count > 1 }

// compress runs blockCount blocks, at least 1, of each of the first count lanes. It may overwrite the other lanes with copies of
// the last one: the AVX-512 kernel reads all inputs before it writes an output, so these store the same result again.
func (k kernelSet) compress(lanes *[LaneCount]lane, count, blockCount int) {
	if count >= k.minAVX512Count {
		for index := count; index < LaneCount; index++ {
			lanes[index] = lanes[count-1]
		}
		compressAVX512(lanes, blockCount)
		return
	}
	compressSHANI(lanes[:count], blockCount)
}

// compressNarrow is compress in registers of 256 bits.
func (k kernelSet) compressNarrow(lanes *[narrowLaneCount]lane, count, blockCount int) {
	if count >= k.minNarrowCount {
		for index := count; index < narrowLaneCount; index++ {
			lanes[index] = lanes[count-1]
		}
		compressAVX512VL(lanes, blockCount)
		return
	}
	compressSHANI(lanes[:count], blockCount)
}

func compressSHANI(lanes []lane, blockCount int) {
	count := len(lanes)
	for index := 0; index+1 < count; index += 2 {
		compressSHANIPair((*[2]lane)(lanes[index:]), blockCount)
	}
	if count%2 == 1 {
		compressSHANISingle((*[1]lane)(lanes[count-1:]), blockCount)
	}
}
