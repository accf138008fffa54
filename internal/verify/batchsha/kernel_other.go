//go:build !amd64

package batchsha

// Only amd64 has kernels, so selectKernels always selects the portable version here.

func detectFeatures() features                     { return features{} }
func compressAVX512(*[LaneCount]lane, int)         { panic("batchsha: the AVX-512 kernel needs amd64") }
func compressAVX512VL(*[narrowLaneCount]lane, int) { panic("batchsha: the AVX-512 kernel needs amd64") }
func compressSHANIPair(*[2]lane, int)              { panic("batchsha: the SHA-NI kernel needs amd64") }
func compressSHANISingle(*[1]lane, int)            { panic("batchsha: the SHA-NI kernel needs amd64") }
