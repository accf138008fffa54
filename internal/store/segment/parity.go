package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// Under writes, a record may be the only copy of its version in the cluster. So in NodeFormat a stream pads each write of records,
// its stripe, to whole sectors, and follows it with a parity frame. That has footerFlag, so a scan checks and skips it, and no footer lists it.
//
//	header  parityMarker, the stripe's offset in 8 bytes, its sectors in 4, its shardsPerParity in 1, the CRC-32C of each data and
//	        parity shard, and that of all these. It is in the frame's first sector
//	shards  Reed-Solomon parity, by a Cauchy matrix over GF(2^8)
//	header  a copy, at the same offset of the frame's last sector
//
// A shard is one sector, unless a single record exceeds a write. A stripe survives the loss of as many shards as it has for parity,
// and of one header. Nothing depends on the frame's own checksum: that of the restored record decides.
//
// Invariant: ZeroRecords replaces the parity of the records that it erases, which would otherwise restore them. See journal/leaf-parity.md.
const (
	parityMarker = "parity\x00\x02"
	// checksumsOffset is the position of the first checksum in the sector of a header.
	checksumsOffset = frameHeaderBytes + len(parityMarker) + 8 + 4 + 1
	// maxShardCount is the size of the field. Only a stripe with fewer data shards than minParityCount has less parity.
	maxShardCount, minParityCount = 256, 10
	// The data shards for each parity shard. A record of the index has the locations of many leaves, so it gets more parity.
	leafShardsPerParity, indexShardsPerParity = 25, 8
)

// getMaxDataCount returns the data shards of a full stripe.
func getMaxDataCount(shardsPerParity int) int {
	return maxShardCount * shardsPerParity / (shardsPerParity + 1)
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// stripe is the layout of one write and of its parity frame. Its first three fields determine the others.
type stripe struct {
	offset                             int64
	sectorCount, shardsPerParity       int
	shardBytes, dataCount, parityCount int
}

func newStripe(offset int64, sectorCount, shardsPerParity int) stripe {
	shardSectorCount := divideRoundingUp(sectorCount, getMaxDataCount(shardsPerParity))
	dataCount := divideRoundingUp(sectorCount, shardSectorCount)
	return stripe{
		offset: offset, sectorCount: sectorCount, shardsPerParity: shardsPerParity, shardBytes: shardSectorCount * alignment,
		dataCount: dataCount, parityCount: min(dataCount, max(minParityCount, divideRoundingUp(dataCount, shardsPerParity))),
	}
}

// parseStripe returns the layout in the sector of a header. It does not verify the header's checksum.
func parseStripe(header []byte) (_ stripe, isValid bool) {
	marker, fields := header[frameHeaderBytes:][:len(parityMarker)], header[frameHeaderBytes+len(parityMarker):]
	offset, sectorCount, shardsPerParity := binary.LittleEndian.Uint64(fields), binary.LittleEndian.Uint32(fields[8:]), int(fields[12])
	if string(marker) != parityMarker || offset > math.MaxInt32 || offset%alignment != 0 || sectorCount == 0 || sectorCount > maxRecordBytes/alignment ||
		shardsPerParity != leafShardsPerParity && shardsPerParity != indexShardsPerParity {
		return stripe{}, false
	}
	return newStripe(int64(offset), int(sectorCount), shardsPerParity), true
}

// getEnd returns the offset of the parity frame.
func (s *stripe) getEnd() int64 { return s.offset + int64(s.sectorCount)*alignment }

func (s *stripe) getHeaderBytes() int {
	return checksumsOffset + crc32.Size*(s.dataCount+s.parityCount+1)
}

// getCopyOffset returns the position in the frame of the sector with the second header.
func (s *stripe) getCopyOffset() int { return alignment + s.parityCount*s.shardBytes }

func (s *stripe) getFrameBytes() int { return s.getCopyOffset() + s.getHeaderBytes() }

// getChecksum returns the bytes of header with the checksum of a shard, or with its own for the index after the last shard's.
func getChecksum(header []byte, index int) []byte {
	return header[checksumsOffset+crc32.Size*index:][:crc32.Size]
}

func setChecksum(header []byte, index int, data []byte) {
	binary.LittleEndian.PutUint32(getChecksum(header, index), crc32.Checksum(data, castagnoli))
}

func hasChecksum(header []byte, index int, data []byte) bool {
	return binary.LittleEndian.Uint32(getChecksum(header, index)) == crc32.Checksum(data, castagnoli)
}

func (s *stripe) isHeaderIntact(header []byte) bool {
	return hasChecksum(header, s.dataCount+s.parityCount, header[frameHeaderBytes:s.getHeaderBytes()-crc32.Size])
}

func (s *stripe) newEncoder() reedsolomon.Encoder {
	encoder, err := reedsolomon.New(s.dataCount, s.parityCount, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	requireValidShards(err)
	return encoder
}

// requireValidShards takes an error of the encoder that only wrong counts or lengths of shards cause, which newStripe excludes.
func requireValidShards(err error) {
	if err != nil {
		panic(fmt.Sprintf("invalid stripe layout: %v", err))
	}
}

// listShards returns the data shards and the parity shards. They share the memory of data and of frame, except for a last data shard that needs padding.
func (s *stripe) listShards(data, frame []byte) [][]byte {
	shards := slices.AppendSeq(make([][]byte, 0, s.dataCount+s.parityCount), slices.Chunk(data, s.shardBytes))
	last := &shards[s.dataCount-1]
	*last = append(*last, make([]byte, s.shardBytes-len(*last))...)
	return slices.AppendSeq(shards, slices.Chunk(frame[alignment:s.getCopyOffset()], s.shardBytes))
}

// appendParity appends its parity frame to data, which is the stripe.
func (s *stripe) appendParity(data []byte) []byte {
	result := growAligned(data, s.getFrameBytes())[:len(data)+s.getFrameBytes()]
	frame := result[len(data):]
	clear(frame)
	fields := binary.LittleEndian.AppendUint64(append(frame[:frameHeaderBytes], parityMarker...), uint64(s.offset))
	_ = append(binary.LittleEndian.AppendUint32(fields, uint32(s.sectorCount)), byte(s.shardsPerParity))
	shards := s.listShards(data, frame)
	requireValidShards(s.newEncoder().Encode(shards))
	for index, shard := range shards[:s.dataCount] {
		setChecksum(frame, index, shard)
	}
	s.finishParity(frame, shards)
	return result
}

// finishParity completes frame, which has the parity of shards and the checksums of their data.
func (s *stripe) finishParity(frame []byte, shards [][]byte) {
	for index := s.dataCount; index < len(shards); index++ {
		setChecksum(frame, index, shards[index])
	}
	setChecksum(frame, len(shards), frame[frameHeaderBytes:s.getHeaderBytes()-crc32.Size])
	copy(frame[s.getCopyOffset()+frameHeaderBytes:], frame[frameHeaderBytes:s.getHeaderBytes()])
	finishFrame(frame, footerFlag)
}

// AddParity returns recordBytes of the segment with their share of its parity, as if it had been written at once. A copy would need that too.
// A stripe holds only whole records, so long ones shorten it. meanBytes is that of CoarseRecords, or 0.
func (i *Info) AddParity(recordBytes, meanBytes int64) int64 {
	dataBytes := int64(writeBytes)
	if meanBytes > 0 {
		dataBytes = max(dataBytes/meanBytes, 1) * meanBytes
	}
	full := newStripe(0, int(alignUp(dataBytes)/alignment), leafShardsPerParity)
	frameSectorCount := int64(alignUp(full.getFrameBytes()) / alignment)
	sectorCount, stripeSectorCount := i.ByteCount/alignment, int64(full.sectorCount)+frameSectorCount
	paritySectorCount := sectorCount/stripeSectorCount*frameSectorCount + min(sectorCount%stripeSectorCount/2, frameSectorCount)
	return recordBytes + recordBytes*paritySectorCount/max(sectorCount-paritySectorCount, 1)
}

// AddIndexParity returns recordBytes of an index stream with the parity that full stripes would have.
func AddIndexParity(recordBytes int64) int64 { return recordBytes + recordBytes/indexShardsPerParity }
