package rowcodec

import "github.com/transload/transload/internal/catalog"

// KeyEvaluator computes the expressions of functional indexes. Its results depend only on its arguments.
type KeyEvaluator interface {
	// DescribeKey returns nil if an index on expression cannot have entries. One with isUnique must not depend on the time zone.
	DescribeKey(table *catalog.Table, expression string, isUnique bool) *catalog.ComputedKey
	// IsKeyNotNull reports whether MySQL declares the hidden column for expression NOT NULL, in a session with or without strict mode.
	IsKeyNotNull(table *catalog.Table, expression string, isStrict bool) bool
	// EvaluateKey returns the value of a part that has a Key. It reports false if the expression fails for row, or if sessions
	// would disagree on its value.
	EvaluateKey(table *catalog.Table, part *catalog.IndexPart, row Row) (_ Value, isKnown bool)
	// IsKeyNull reports whether a part that has a Key is NULL for row in every session, also if EvaluateKey does not know it.
	IsKeyNull(table *catalog.Table, part *catalog.IndexPart, row Row) bool
}

var keyEvaluator KeyEvaluator

// RegisterKeyEvaluator is called during the initialization of the SQL engine, which this package cannot import.
func RegisterKeyEvaluator(evaluator KeyEvaluator) { keyEvaluator = evaluator }

// DescribeKey is KeyEvaluator.DescribeKey. It returns nil in a program without the SQL engine.
func DescribeKey(table *catalog.Table, expression string, isUnique bool) *catalog.ComputedKey {
	if keyEvaluator == nil {
		return nil
	}
	return keyEvaluator.DescribeKey(table, expression, isUnique)
}

// IsKeyNotNull is KeyEvaluator.IsKeyNotNull. It returns false in a program without the SQL engine.
func IsKeyNotNull(table *catalog.Table, expression string, isStrict bool) bool {
	return keyEvaluator != nil && keyEvaluator.IsKeyNotNull(table, expression, isStrict)
}

// unknownMarker replaces all parts in the entry of a row with an unknown part. No ascending or descending part starts with it.
const unknownMarker = 0x80

// GetUnknownBounds is IndexBounds for the entries of the rows with an unknown part, which every search of the index must read.
func GetUnknownBounds(indexID uint32) (lower, upper []byte) {
	lower = append(IndexPrefix(indexID), unknownMarker)
	return lower, AppendPrefixEnd(nil, lower)
}

// HasNullComputedPart reports whether KeyEvaluator.IsKeyNull holds for a part of index. Such a row is no duplicate of another.
func HasNullComputedPart(table *catalog.Table, index *catalog.Index, row Row) bool {
	for i := range index.Parts {
		if part := &index.Parts[i]; part.Key != nil && keyEvaluator != nil && keyEvaluator.IsKeyNull(table, part, row) {
			return true
		}
	}
	return false
}

// HasUnknownPart reports whether KeyEvaluator.EvaluateKey does not know a part of index for row.
func HasUnknownPart(table *catalog.Table, index *catalog.Index, row Row) bool {
	return AppendRowPrefix(nil, table, index, row)[IndexPrefixSize] == unknownMarker
}
