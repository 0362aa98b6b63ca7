package scan

import (
	"bytes"
	"slices"

	"github.com/transload/transload/internal/catalog"
)

// RangeSet is a part of a table. Its ranges are sorted, and none touches the next.
type RangeSet []Range

// IsComplete reports whether s is the one unbounded range, which no read error can produce.
func (s RangeSet) IsComplete() bool { return len(s) == 1 && s[0].Lower == nil && s[0].Upper == nil }

// Add returns s with a range of table that overlaps none of s.
func (s RangeSet) Add(table *catalog.Table, added Range) RangeSet {
	ranges := append(slices.Clone(s), added)
	slices.SortFunc(ranges, func(a, b Range) int {
		lowerA, _ := a.EncodeKeys(table)
		lowerB, _ := b.EncodeKeys(table)
		return bytes.Compare(lowerA, lowerB)
	})
	var merged RangeSet
	var previousUpper []byte
	for _, next := range ranges {
		lower, upper := next.EncodeKeys(table)
		if bytes.Equal(lower, upper) {
			continue
		}
		if bytes.Equal(lower, previousUpper) {
			merged[len(merged)-1].Upper = next.Upper
		} else {
			merged = append(merged, next)
		}
		previousUpper = upper
	}
	return merged
}

// Complement returns the rest of the table.
func (s RangeSet) Complement() RangeSet {
	var missing RangeSet
	var lower Bound
	for _, present := range s {
		if present.Lower != nil {
			missing = append(missing, Range{Lower: lower, Upper: present.Lower})
		}
		if lower = present.Upper; lower == nil {
			return missing
		}
	}
	return append(missing, Range{Lower: lower})
}
