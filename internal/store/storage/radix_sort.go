package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

// minimumRadixItemCount is the number of items below which comparisons are faster than a radix pass.
const minimumRadixItemCount = 48

// sortItems orders items by key, and those with equal keys by age. It is an in-place radix sort, most significant digit first.
func (s *Sorter) sortItems(items []sorterItem) {
	if len(items) < 2 {
		return
	}
	prefix := s.getKey(items[0])
	for _, item := range items {
		if key := s.getKey(item); !bytes.HasPrefix(key, prefix) {
			prefix = prefix[:countSharedBytes(prefix, key)]
		}
	}
	for i, item := range items {
		items[i].abbreviation = abbreviateKey(s.getKey(item)[len(prefix):])
	}
	if findDifferingBits(items) == 0 {
		// The keys are equal, or some end where others continue with zero bytes.
		slices.SortFunc(items, s.compareItems)
	} else {
		s.sortAbbreviatedItems(items)
	}
}

// abbreviateKey returns the first 8 bytes of key, padded with zeros.
func abbreviateKey(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

func findDifferingBits(items []sorterItem) (mask uint64) {
	for i := range items {
		mask |= items[i].abbreviation ^ items[0].abbreviation
	}
	return mask
}

func (s *Sorter) compareItems(a, b sorterItem) int {
	if a.abbreviation != b.abbreviation {
		return cmp.Compare(a.abbreviation, b.abbreviation)
	}
	return cmp.Or(bytes.Compare(s.getKey(a), s.getKey(b)), a.offset-b.offset)
}

// sortByInsertion compares abbreviations without the indirect call of slices.SortFunc.
func (s *Sorter) sortByInsertion(items []sorterItem) {
	for i, item := range items {
		for ; i > 0 && item.abbreviation <= items[i-1].abbreviation; i-- {
			if item.abbreviation == items[i-1].abbreviation && s.compareItems(item, items[i-1]) > 0 {
				break
			}
			items[i] = items[i-1]
		}
		items[i] = item
	}
}

func (s *Sorter) sortAbbreviatedItems(items []sorterItem) {
	if len(items) < minimumRadixItemCount {
		s.sortByInsertion(items)
		return
	}
	mask := findDifferingBits(items)
	if mask == 0 {
		s.sortItems(items)
		return
	}
	// The digit is the 8 bits from the highest one in which the items differ.
	shift := max(bits.Len64(mask)-8, 0)
	var next, ends [256]int
	for i := range items {
		ends[byte(items[i].abbreviation>>shift)]++
	}
	for digit := 1; digit < len(ends); digit++ {
		next[digit] = ends[digit-1]
		ends[digit] += ends[digit-1]
	}
	start := 0
	for digit, end := range ends {
		for next[digit] < end {
			item := &items[next[digit]]
			destination := &next[byte(item.abbreviation>>shift)]
			*item, items[*destination] = items[*destination], *item
			*destination++
		}
		if end-start > 1 {
			s.sortAbbreviatedItems(items[start:end])
		}
		start = end
	}
}
