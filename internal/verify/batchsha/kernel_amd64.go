package batchsha

import "golang.org/x/sys/cpu"

//go:generate go run ./generator kernel_amd64.s

//go:noescape
func compressAVX512(lanes *[LaneCount]lane, blockCount int)

//go:noescape
func compressAVX512VL(lanes *[narrowLaneCount]lane, blockCount int)

//go:noescape
func compressSHANIPair(lanes *[2]lane, blockCount int)

//go:noescape
func compressSHANISingle(lanes *[1]lane, blockCount int)

// readCPUID returns EAX and EBX for subleaf 0 of leaf. Package cpu reports neither SHA-NI nor the family.
func readCPUID(leaf uint32) (eax, ebx uint32)

// detectFeatures follows GODEBUG: cpu.avx512f=off leaves SHA-NI, and cpu.avx2=off leaves the portable version.
func detectFeatures() features {
	const versionLeaf, featureLeaf, shaFeatureBit, zen4Family = 1, 7, 29, 0x19
	if !cpu.X86.HasAVX2 { // It implies featureLeaf, and the VEX encoding that all kernels use.
		return features{}
	}
	version, _ := readCPUID(versionLeaf)
	_, featureBits := readCPUID(featureLeaf)
	family := version>>8&0xf + version>>20&0xff
	return features{
		hasAVX512:   cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL,
		hasSHANI:    featureBits>>shaFeatureBit&1 == 1,
		isHalfWidth: family == zen4Family,
	}
}
