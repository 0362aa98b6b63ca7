package synthetic

import (
	"bytes"
	"math/big"
	"sort"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// multipliers are primes above every row count, so that the product with an id, modulo the row count, permutes the ids.
var multipliers = []int64{2_654_435_761, 2_246_822_519, 3_266_489_917}

var padding = bytes.Repeat([]byte{'x'}, 1<<16)

// index is the computed keys of one index.
type index struct {
	table      *catalog.Table
	definition *catalog.Index
	rowCount   int
}

func (i index) isPrimary() bool { return i.definition == i.table.Primary }

func getMultiplier(columnIndex int) int64 {
	if columnIndex == 0 {
		return 1
	}
	return multipliers[columnIndex%len(multipliers)]
}

// ComputeNumber returns the value of a BIGINT column of the computed row with that id. A VARCHAR has it in decimal, padded with x.
// Only columns that lead an index have random values, because each such value takes about 7 bytes on disk.
func ComputeNumber(id int64, columnIndex int, rowCount int64, isIndexed bool) int64 {
	if !isIndexed {
		return id >> 6
	}
	return id * getMultiplier(columnIndex) % rowCount
}

// cursor is the storage.Iterator of an index. The rank of a key is the value of its leading column.
type cursor struct {
	index
	// inverseMultiplier maps a rank to an id.
	inverseMultiplier        int64
	firstRank, endRank, rank int
	isReverse                bool
	// isIndexed is true at the position of each column that leads an index.
	isIndexed []bool

	row               rowcodec.Row
	cells, primaryKey []byte
	key, value        []byte
}

func newCursor(i index) *cursor {
	inverse := new(big.Int).ModInverse(big.NewInt(getMultiplier(i.definition.Parts[0].Column)), big.NewInt(int64(i.rowCount)))
	isIndexed := make([]bool, len(i.table.Columns))
	isIndexed[0] = true
	for _, definition := range i.table.Indexes {
		isIndexed[definition.Parts[0].Column] = true
	}
	return &cursor{index: i, isIndexed: isIndexed, inverseMultiplier: inverse.Int64(), endRank: i.rowCount, rank: -1, row: make(rowcodec.Row, len(i.table.Columns))}
}

func (c *cursor) setBounds(lower, upper []byte, isReverse bool) {
	if c.firstRank, c.isReverse = c.findRank(lower), isReverse; upper != nil {
		c.endRank = c.findRank(upper)
	}
	if c.rank = c.firstRank - 1; isReverse {
		c.rank = c.endRank
	}
}

// findRank returns the number of keys below key.
func (c *cursor) findRank(key []byte) int {
	isAtOrAbove := func(rank int) bool {
		c.computeKey(rank)
		return bytes.Compare(c.key, key) >= 0
	}
	// The keys of inserted rows mostly follow all computed ones.
	if !isAtOrAbove(c.rowCount - 1) {
		return c.rowCount
	}
	return sort.Search(c.rowCount, isAtOrAbove)
}

// computeCells leaves a VARCHAR empty unless includesText is set.
func (c *cursor) computeCells(rank int, includesText bool) {
	id := int64(rank) * c.inverseMultiplier % int64(c.rowCount)
	c.cells = c.cells[:0]
	for columnIndex := range c.row {
		columnType, offset := &c.table.Columns[columnIndex].Type, len(c.cells)
		if number := ComputeNumber(id, columnIndex, int64(c.rowCount), c.isIndexed[columnIndex]); columnType.Kind.IsInteger() {
			c.cells = rowcodec.AppendInt(c.cells, columnType, number)
		} else if includesText {
			c.cells = append(strconv.AppendInt(c.cells, number, 10), padding[:columnType.Length]...)[:offset+columnType.Length]
		}
		c.row[columnIndex] = c.cells[offset:]
	}
}

func (c *cursor) computeKey(rank int) {
	c.computeCells(rank, false)
	if c.primaryKey = rowcodec.AppendPrimaryKey(c.primaryKey[:0], c.table, c.row); c.isPrimary() {
		c.key = c.primaryKey
	} else {
		c.key, c.value = rowcodec.AppendIndexEntry(c.key[:0], c.table, c.definition, c.row, c.primaryKey)
	}
}

func (c *cursor) moveTo(rank int) bool {
	if c.rank = rank; rank < c.firstRank || rank >= c.endRank {
		return false
	}
	c.computeKey(rank)
	return true
}

func (c *cursor) Next() bool {
	if c.isReverse {
		return c.moveTo(c.rank - 1)
	}
	return c.moveTo(c.rank + 1)
}

func (c *cursor) Seek(key []byte) bool {
	if c.isReverse {
		return c.moveTo(min(c.findRank(key), c.endRank) - 1)
	}
	return c.moveTo(max(c.findRank(key), c.firstRank))
}

func (c *cursor) Key() []byte { return c.key }

func (c *cursor) Value() []byte {
	if c.isPrimary() {
		c.computeCells(c.rank, true)
		c.value = rowcodec.AppendRow(c.value[:0], c.table, c.row)
	}
	return c.value
}

func (c *cursor) StoredValue() []byte { return c.Value() }

func (*cursor) Err() error { return nil }

func (*cursor) Close() error { return nil }
