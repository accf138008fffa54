package main

import "github.com/proofjoin/proofjoin/internal/asmgen"

// These functions move limbs between memory and lanes. They do no arithmetic.

// pointLimbCount is the number of limbs in the four coordinates of a point.
const pointLimbCount = 4 * limbCount

var bucketPointers = []string{"AX", "BX", "CX", "DX", "R8", "R9", "R10", "R11"}

// emitBroadcastAddend follows the layouts of batchverify.addend and batchverify.addendVector.
func (a *assembly) emitBroadcastAddend() {
	const sum, difference, product, negatedProduct = "Z0", "Z1", "Z2", "Z3"
	a.Emit("KMOVW DX, K1")
	for limb := range limbCount {
		for field, register := range []string{sum, difference, product, negatedProduct} {
			a.Emit("VPBROADCASTQ %d(SI), %s", 8*(field*limbCount+limb), register)
		}
		for field, choice := range []struct{ original, negated string }{{sum, difference}, {difference, sum}, {product, negatedProduct}} {
			a.Emit("VPBLENDMQ %s, %s, K1, Z4", choice.negated, choice.original)
			a.emitStore([]string{"Z4"}, "DI", field*elementBytes+limb*vectorBytes)
		}
	}
}

// emitTranspose transposes the 8 by 8 words in Z0 to Z7, and returns the registers of the new rows.
func (a *assembly) emitTranspose() []string {
	t := asmgen.Transposer{Assembly: &a.Assembly, Registers: listVectors(0, laneCount), Spare: "Z16"}
	for row := 0; row < laneCount; row += 2 {
		t.Interleave(row, row+1, "VPUNPCKLQDQ", "VPUNPCKHQDQ")
	}
	for parity := range 2 {
		for _, rows := range [][2]int{{0, 2}, {4, 6}, {0, 4}, {2, 6}} {
			t.Interleave(parity+rows[0], parity+rows[1], "VSHUFI64X2 $0x88,", "VSHUFI64X2 $0xdd,")
		}
	}
	return t.Registers
}

func (a *assembly) emitBucketPointers() {
	for lane, pointer := range bucketPointers {
		a.Emit("MOVQ %d(SI), %s", 8*lane, pointer)
	}
}

// emitGatherBuckets reads all 24 words of each bucket, and writes the 20 vectors of the target.
func (a *assembly) emitGatherBuckets() {
	a.emitBucketPointers()
	for first := 0; first < pointLimbCount; first += laneCount {
		for lane, pointer := range bucketPointers {
			a.emitLoad(listVectors(lane, 1), pointer, 8*first)
		}
		a.emitStore(a.emitTranspose()[:min(laneCount, pointLimbCount-first)], "DI", first*vectorBytes)
	}
}

// emitScatterBuckets reads the 20 vectors of the source, and writes all 24 words of each bucket. The last 4 are arbitrary.
func (a *assembly) emitScatterBuckets() {
	a.emitBucketPointers()
	for first := 0; first < pointLimbCount; first += laneCount {
		a.emitLoad(listVectors(0, min(laneCount, pointLimbCount-first)), "DI", first*vectorBytes)
		for lane, row := range a.emitTranspose() {
			a.emitStore([]string{row}, bucketPointers[lane], 8*first)
		}
	}
}
