package scan

import (
	"bytes"
	"math/big"
	"slices"
	"time"
	"unicode"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
)

const alphanumericCharacters = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"

// estimateMiddle returns a bound after the key first and not after the key last, or nil if they are equal.
// It interpolates the first part in which they differ.
func estimateMiddle(table *catalog.Table, first, last Bound) Bound {
	for i := range last {
		t := &table.Columns[table.Primary.Parts[i].Column].Type
		lower, upper := first[i], last[i]
		if table.Primary.Parts[i].Descending {
			lower, upper = upper, lower
		}
		compare := func(a, b rowcodec.Value) int { return compareValues(t, a, b) }
		if compare(lower, upper) == 0 {
			continue
		}
		candidates := slices.DeleteFunc(listMiddleValues(t, lower, upper), func(value rowcodec.Value) bool {
			return compare(value, lower) <= 0 || compare(value, upper) >= 0
		})
		if len(candidates) == 0 {
			return last[:i+1]
		}
		slices.SortFunc(candidates, compare)
		return append(last[:i:i], candidates[(len(candidates)-1)/2])
	}
	return nil
}

func compareValues(t *catalog.Type, a, b rowcodec.Value) int {
	return bytes.Compare(rowcodec.AppendSortKey(nil, t, a), rowcodec.AppendSortKey(nil, t, b))
}

// listMiddleValues returns valid values of t. Those that lie between lower and upper are spread around the middle.
func listMiddleValues(t *catalog.Type, lower, upper rowcodec.Value) []rowcodec.Value {
	switch {
	case t.Kind.IsInteger():
		return slices.Concat(interpolate(t, lower, upper, false, 1, 1)...)
	case t.Kind.IsText():
		return listMiddleTexts(t, lower, upper)
	case t.Kind.IsBinary():
		return []rowcodec.Value{rowcodec.AppendString(nil, t, interpolateBytes(lower, upper))}
	case t.Kind == catalog.KindDecimal:
		return interpolateDecimals(t, lower, upper)
	case t.Kind == catalog.KindTime:
		return []rowcodec.Value{rowcodec.AppendTime(nil, t, ((rowcodec.DecodeTime(lower) + rowcodec.DecodeTime(upper)) / 2).Truncate(time.Second))}
	case t.Kind.IsTemporal() && !isInvalidDate(t, upper):
		// ToTime normalizes an invalid date.
		seconds := rowcodec.DecodeDateTime(t, lower).ToTime(time.UTC).Unix() + rowcodec.DecodeDateTime(t, upper).ToTime(time.UTC).Unix()
		middle := scalar.NewDateTime(time.Unix(seconds/2, 0).UTC())
		if t.Kind == catalog.KindDate {
			middle.Hour, middle.Minute, middle.Second = 0, 0, 0
		}
		if rowcodec.CanHoldDateTime(t, middle) {
			return []rowcodec.Value{rowcodec.AppendDateTime(nil, t, middle)}
		}
	}
	return nil
}

// listMiddleTexts extends the prefix that lower and upper share under their collation by one character.
func listMiddleTexts(t *catalog.Type, lower, upper rowcodec.Value) (values []rowcodec.Value) {
	decode := func(value rowcodec.Value) []rune {
		text, _ := rowcodec.Transcode(nil, catalog.CollationDefault, t.Collation, value) // Any text serves as an estimate.
		return []rune(string(text))
	}
	encode := func(text string) rowcodec.Value {
		value, _ := rowcodec.Transcode(nil, t.Collation, catalog.CollationDefault, []byte(text)) // A question mark is valid too.
		return value
	}
	a, b, length := decode(lower), decode(upper), 0
	for length < min(len(a), len(b)) && compareValues(t, encode(string(a[length])), encode(string(b[length]))) == 0 {
		length++
	}
	characters := alphanumericCharacters
	if length < min(len(a), len(b)) && unicode.IsLetter((a[length]+b[length])/2) {
		characters += string((a[length] + b[length]) / 2)
	}
	for _, character := range characters {
		values = append(values, encode(string(b[:length])+string(character)))
	}
	return values
}

// interpolateBytes returns the common prefix of a and b, and then the mean of their next bytes.
func interpolateBytes(a, b []byte) []byte {
	var middle []byte
	for i := range min(len(a), len(b)) {
		if middle = append(middle, byte((int(a[i])+int(b[i])+1)/2)); a[i] != b[i] {
			break
		}
	}
	return middle
}

// interpolateDecimals returns the mean of a and b, or nothing if one is corrupt.
func interpolateDecimals(t *catalog.Type, a, b rowcodec.Value) []rowcodec.Value {
	var sum big.Rat
	for _, value := range []rowcodec.Value{a, b} {
		text, _ := rowcodec.AppendText(nil, t, value) // SetString then fails.
		number, isValid := new(big.Rat).SetString(string(text))
		if !isValid {
			return nil
		}
		sum.Add(&sum, number)
	}
	mean, _ := rowcodec.ParseText(nil, t, []byte(sum.Mul(&sum, big.NewRat(1, 2)).FloatString(t.Scale))) // NULL lies between no values.
	return []rowcodec.Value{mean}
}

// interpolate returns at most count evenly spaced values after first and up to last, at least
// minimumStep apart. The arithmetic wraps, so it serves signed and unsigned types alike.
func interpolate(t *catalog.Type, first, last rowcodec.Value, isDescending bool, count, minimumStep int) []Bound {
	start := uint64(rowcodec.DecodeInt(t, first))
	width := uint64(rowcodec.DecodeInt(t, last)) - start
	if isDescending {
		width = -width
	}
	partCount := min(uint64(count+1), width/uint64(minimumStep))
	var bounds []Bound
	for i := uint64(1); i < partCount; i++ {
		offset := width / partCount * i
		if isDescending {
			offset = -offset
		}
		bounds = append(bounds, Bound{rowcodec.AppendUint(nil, t, start+offset)})
	}
	return bounds
}
