package main

// Arithmetic modulo p = 2^255 - 19. An element is the sum of limb[i] * 2^(51i) over 5 limbs, with one register for each
// limb. It is *reduced* if each limb is below 2^51 + 2^15. Every function takes and returns reduced elements, and reads
// all inputs before it writes an output, so an output may be an input.
//
// VPMADD52LUQ and VPMADD52HUQ add the low and the high 52 bits of a product to a 64-bit word. They ignore all but the
// low 52 bits of each factor, and a reduced limb has no other bits.

const maskRegister, nineteenRegister = "Z31", "Z30"

var (
	firstLimbs  = listVectors(0, limbCount)
	secondLimbs = listVectors(limbCount, limbCount)
	// columns[k] is the coefficient of 2^(51k) in a product.
	columns = listVectors(16, 2*limbCount)
)

func (a *assembly) emitConstant(register string, value uint64) {
	a.Emit("MOVQ $%#x, AX", value)
	a.Emit("VPBROADCASTQ AX, %s", register)
}

func (a *assembly) emitCarryConstants() {
	a.emitConstant(maskRegister, 1<<51-1)
	a.emitConstant(nineteenRegister, 19)
}

// emitCarry sets target to the reduced form of source, whose limbs are below 2^61. It overwrites carries.
//
// Each carry is below 2^10. The top one has the weight 2^255 = 19 (mod p), so limb 0 receives less than 19 * 2^10 < 2^15,
// which also fits the low half of a product. The masked limbs are below 2^51.
func (a *assembly) emitCarry(target, source, carries []string) {
	for index := range limbCount {
		a.Emit("VPSRLQ $51, %s, %s", source[index], carries[index])
		a.Emit("VPANDQ %s, %s, %s", maskRegister, source[index], target[index])
	}
	a.Emit("VPMADD52LUQ %s, %s, %s", nineteenRegister, carries[limbCount-1], target[0])
	for index := 1; index < limbCount; index++ {
		a.emitAdd(target[index], carries[index-1])
	}
}

// emitReduceColumns sets target to the reduced form of the product in columns.
//
// A product of two limbs is low + 2^52 * high = low + 2^51 * (2 * high), with both halves below 2^52. So a column has at most
// 5 low halves and 5 doubled high halves, and is below 15 * 2^52. Column k + 5 is added to column k 19 times, which gives
// less than 20 * 15 * 2^52 < 2^61, as emitCarry requires.
func (a *assembly) emitReduceColumns(target []string) {
	for index, lower := range columns[:limbCount] {
		upper := columns[index+limbCount]
		a.emitAdd(lower, upper) // 19 = 1 + 2 + 16
		a.emitAdd(upper, upper)
		a.emitAdd(lower, upper)
		a.Emit("VPSLLQ $3, %s, %s", upper, upper)
		a.emitAdd(lower, upper)
	}
	a.emitCarry(target, columns[:limbCount], columns[limbCount:])
}

func (a *assembly) emitAdd(target, addend string) {
	a.Emit("VPADDQ %s, %s, %s", addend, target, target)
}

func (a *assembly) emitDouble(registers []string) {
	for _, register := range registers {
		a.emitAdd(register, register)
	}
}

func (a *assembly) emitClearColumns() {
	for _, register := range columns {
		a.Emit("VPXORQ %[1]s, %[1]s, %[1]s", register)
	}
}

// productHalf is the instruction for one half of the product of limbs i and j, which belongs to column i + j + columnOffset.
type productHalf struct {
	instruction  string
	columnOffset int
}

var lowHalf, highHalf = productHalf{"VPMADD52LUQ", 0}, productHalf{"VPMADD52HUQ", 1}

func isAnyPair(_, _ int) bool       { return true }
func isDiagonal(i, j int) bool      { return i == j }
func isAboveDiagonal(i, j int) bool { return i < j }

// emitProducts adds one half of each selected product x[i] * y[j] to its column.
func (a *assembly) emitProducts(half productHalf, x, y []string, isSelected func(i, j int) bool) {
	for i := range limbCount {
		for j := range limbCount {
			if isSelected(i, j) {
				a.Emit("%s %s, %s, %s", half.instruction, x[i], y[j], columns[i+j+half.columnOffset])
			}
		}
	}
}

func (a *assembly) emitMultiply() {
	a.emitCarryConstants()
	a.emitLoad(firstLimbs, "SI", 0)
	a.emitLoad(secondLimbs, "DX", 0)
	a.emitClearColumns()
	a.emitProducts(highHalf, firstLimbs, secondLimbs, isAnyPair)
	a.emitDouble(columns[1:])
	a.emitProducts(lowHalf, firstLimbs, secondLimbs, isAnyPair)
	a.emitReduceColumns(firstLimbs)
	a.emitStore(firstLimbs, "DI", 0)
}

// emitSquare squares x in place. It computes the same columns as emitMultiply, so the same bounds hold: a high half counts
// 4 times above the diagonal and twice on it, and a low half counts twice above the diagonal and once on it.
func (a *assembly) emitSquare(x []string) {
	a.emitClearColumns()
	a.emitProducts(highHalf, x, x, isAboveDiagonal)
	a.emitDouble(columns[2:9]) // The others are zero.
	a.emitProducts(highHalf, x, x, isDiagonal)
	a.emitProducts(lowHalf, x, x, isAboveDiagonal)
	a.emitDouble(columns[1:])
	a.emitProducts(lowHalf, x, x, isDiagonal)
	a.emitReduceColumns(x)
}

// emitSquarePair runs two independent chains of squarings, so that each hides the other's latency.
func (a *assembly) emitSquarePair() {
	a.emitCarryConstants()
	a.emitLoad(firstLimbs, "SI", 0)
	a.emitLoad(secondLimbs, "SI", elementBytes)
	a.EmitLine("loop:")
	a.emitSquare(firstLimbs)
	a.emitSquare(secondLimbs)
	a.Emit("DECQ DX")
	a.Emit("JGT loop")
	a.emitStore(firstLimbs, "DI", 0)
	a.emitStore(secondLimbs, "DI", elementBytes)
}

// emitAddAndSubtract computes a + b and a + 2p - b. The limbs of 2p are 2^52 - 38 and four times 2^52 - 2. They exceed a
// reduced limb, so no limb of the difference is negative. All limbs are below 2^53 before emitCarry.
func (a *assembly) emitAddAndSubtract() {
	twicePrime := []string{"Z28", "Z29", "Z29", "Z29", "Z29"}
	sum, difference, carries := columns[:limbCount], firstLimbs, columns[limbCount:]
	a.emitCarryConstants()
	a.emitConstant(twicePrime[0], 1<<52-38)
	a.emitConstant(twicePrime[1], 1<<52-2)
	a.emitLoad(firstLimbs, "DX", 0)
	a.emitLoad(secondLimbs, "CX", 0)
	for index := range limbCount {
		a.Emit("VPADDQ %s, %s, %s", firstLimbs[index], secondLimbs[index], sum[index])
		a.emitAdd(difference[index], twicePrime[index])
		a.Emit("VPSUBQ %s, %[2]s, %[2]s", secondLimbs[index], difference[index])
	}
	a.emitCarry(sum, sum, carries)
	a.emitCarry(difference, difference, carries)
	a.emitStore(sum, "DI", 0)
	a.emitStore(difference, "SI", 0)
}
