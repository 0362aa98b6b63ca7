package rowcodec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
)

// A key is keyPrefixByte, the big-endian index ID, and one encoding per index part. No part's
// encoding is a prefix of another's, and keys compare bytewise as MySQL compares their values, so
// the rows that equal some leading values are exactly the keys that start with their encoding.
//
// A part is nullMarker, or valueMarker and the value. A descending part has all bits inverted.
const (
	// IndexPrefixSize is the length of an IndexPrefix.
	IndexPrefixSize = 5
	// keyPrefixByte is also the version of the key format. Smaller bytes start storage's metadata.
	keyPrefixByte = 0x10
	nullMarker    = 0
	valueMarker   = 1
)

// ErrCorruptIndexEntry means that a key and value are not an entry of a secondary index.
var ErrCorruptIndexEntry = errors.New("corrupt index entry")

// IndexPrefix returns the bytes that start every key of an index.
func IndexPrefix(indexID uint32) []byte {
	return appendIndexID(make([]byte, 0, IndexPrefixSize), indexID)
}

// IndexBounds returns the inclusive lower and the exclusive upper bound of the keys of an index.
func IndexBounds(indexID uint32) (lower, upper []byte) {
	lower = IndexPrefix(indexID)
	return lower, AppendPrefixEnd(nil, lower)
}

// DecodeIndexID returns the ID of the index that key belongs to, or false for a metadata key.
func DecodeIndexID(key []byte) (uint32, bool) {
	if len(key) < IndexPrefixSize || key[0] != keyPrefixByte {
		return 0, false
	}
	return binary.BigEndian.Uint32(key[1:]), true
}

// AppendPrefixEnd appends the smallest key above all keys that start with prefix, which must start
// with an IndexPrefix.
func AppendPrefixEnd(dst, prefix []byte) []byte {
	dst = append(dst, prefix...)
	for dst[len(dst)-1] == 0xFF {
		dst = dst[:len(dst)-1]
	}
	dst[len(dst)-1]++
	return dst
}

func appendIndexID(dst []byte, indexID uint32) []byte {
	return binary.BigEndian.AppendUint32(append(dst, keyPrefixByte), indexID)
}

// AppendPrimaryKey appends the storage key of row. The table must not have a row ID.
func AppendPrimaryKey(dst []byte, table *catalog.Table, row Row) []byte {
	return AppendRowPrefix(dst, table, table.Primary, row)
}

// AppendRowIDKey appends the storage key of a row of a table that has a row ID.
func AppendRowIDKey(dst []byte, table *catalog.Table, rowID uint64) []byte {
	return binary.BigEndian.AppendUint64(appendIndexID(dst, table.Primary.ID), rowID)
}

// AppendIndexPrefix appends the bytes that start the keys whose leading parts equal values. Each
// value must have the type of its part's column. With all parts of Table.Primary it is the whole key.
func AppendIndexPrefix(dst []byte, table *catalog.Table, index *catalog.Index, values ...Value) []byte {
	dst = appendIndexID(dst, index.ID)
	for i, value := range values {
		dst = appendPart(dst, table, &index.Parts[i], truncateToPart(table, &index.Parts[i], value))
	}
	return dst
}

// AppendRowPrefix appends the bytes that start the keys of all rows that equal row in every part of
// index. It serves unique checks, and finds candidates for row in the table's RowHashIndex.
func AppendRowPrefix(dst []byte, table *catalog.Table, index *catalog.Index, row Row) []byte {
	dst = appendIndexID(dst, index.ID)
	if index.Kind == catalog.IndexRowHash {
		return binary.BigEndian.AppendUint64(dst, hashParts(index, row))
	}
	start := len(dst)
	for i := range index.Parts {
		value, isKnown := GetPartValue(table, &index.Parts[i], row)
		if !isKnown {
			return append(dst[:start], unknownMarker)
		}
		dst = appendPart(dst, table, &index.Parts[i], value)
	}
	return dst
}

// GetPartValue returns what an index holds in part for row. Only a computed key may be unknown.
func GetPartValue(table *catalog.Table, part *catalog.IndexPart, row Row) (_ Value, isKnown bool) {
	if part.Key != nil {
		return keyEvaluator.EvaluateKey(table, part, row)
	}
	value := truncateToPart(table, part, row[part.Column])
	if part.Function != "" && len(value) > 0 {
		value, _ = catalog.ChangeCase(table.Columns[part.Column].Type.Collation, value, part.Function == catalog.KeyUpper)
	}
	return value, true
}

func truncateToPart(table *catalog.Table, part *catalog.IndexPart, value Value) Value {
	if part.PrefixLength == 0 {
		return value
	}
	return TruncateCharacters(table.Columns[part.Column].Type.Collation, value, part.PrefixLength)
}

// HasNullPart reports whether row is NULL or unknown in a part of index, which exempts it from uniqueness.
func HasNullPart(table *catalog.Table, index *catalog.Index, row Row) bool {
	for i := range index.Parts {
		value := row[index.Parts[i].Column]
		if index.Parts[i].Key != nil {
			value, _ = GetPartValue(table, &index.Parts[i], row)
		}
		if value == nil {
			return true
		}
	}
	return false
}

// EqualParts reports whether a and b have identical bytes in every part of index, in which case
// their entries are identical if their primary keys are.
func EqualParts(index *catalog.Index, a, b Row) bool {
	isChanged := func(ordinal int) bool {
		return (a[ordinal] == nil) != (b[ordinal] == nil) || !bytes.Equal(a[ordinal], b[ordinal])
	}
	for i := range index.Parts {
		if part := &index.Parts[i]; isChanged(part.Column) || part.Key != nil && slices.ContainsFunc(part.Key.Inputs, isChanged) {
			return false
		}
	}
	return true
}

// AppendIndexEntry appends the entry of row in a secondary index that has one for each row; see EntryEncoder. The key is dst, the row's prefix
// and the parts of primaryKey. The value is the length of those parts; it lies directly after the
// key in the same buffer, so reuse the buffer as key[:0].
func AppendIndexEntry(dst []byte, table *catalog.Table, index *catalog.Index, row Row, primaryKey []byte) (key, value []byte) {
	primaryParts := primaryKey[IndexPrefixSize:]
	dst = append(AppendRowPrefix(dst, table, index, row), primaryParts...)
	keyLength := len(dst)
	dst = binary.AppendUvarint(dst, uint64(len(primaryParts)))
	return dst[:keyLength], dst[keyLength:]
}

// SplitIndexEntry returns the row's prefix (see AppendRowPrefix) and the parts of the primary key.
func SplitIndexEntry(key, value []byte) (rowPrefix, primaryParts []byte, err error) {
	length, size := binary.Uvarint(value)
	if size <= 0 || len(key) < IndexPrefixSize || length > uint64(len(key)-IndexPrefixSize) {
		return nil, nil, ErrCorruptIndexEntry
	}
	return key[:len(key)-int(length)], key[len(key)-int(length):], nil
}

// PrimaryKeyFromIndexEntry appends the storage key of the row that a secondary index entry refers to.
func PrimaryKeyFromIndexEntry(dst []byte, table *catalog.Table, key, value []byte) ([]byte, error) {
	_, primaryParts, err := SplitIndexEntry(key, value)
	if err != nil {
		return nil, err
	}
	return append(appendIndexID(dst, table.Primary.ID), primaryParts...), nil
}

func hashParts(index *catalog.Index, row Row) uint64 {
	const multiplier = 0x9E3779B97F4A7C15
	var hash uint64
	for _, part := range index.Parts {
		hash = (hash<<5 | hash>>59) * multiplier
		if value := row[part.Column]; value != nil {
			hash += xxhash.Sum64(value)
		}
	}
	return hash
}

func appendPart(dst []byte, table *catalog.Table, part *catalog.IndexPart, value Value) []byte {
	start, t := len(dst), table.GetPartType(part)
	dst = AppendSortKey(dst, t, value)
	if part.Descending {
		for i := start; i < len(dst); i++ {
			dst[i] = ^dst[i]
		}
	}
	return dst
}

// AppendSortKey appends the ascending key part for value. It does not order JSON or geometry.
func AppendSortKey(dst []byte, t *catalog.Type, value Value) []byte {
	if value == nil {
		return append(dst, nullMarker)
	}
	dst = append(dst, valueMarker)
	switch t.Kind {
	case catalog.KindTinyInt, catalog.KindSmallInt, catalog.KindMediumInt, catalog.KindInt, catalog.KindBigInt:
		start := len(dst)
		if dst = appendReversed(dst, value); !t.Unsigned && len(value) > 0 {
			dst[start] ^= 0x80
		}
		return dst
	case catalog.KindDate, catalog.KindEnum, catalog.KindSet:
		return appendReversed(dst, value)
	case catalog.KindFloat, catalog.KindDouble:
		size := t.FixedSize()
		number, signBit := decodeLittleEndian(value), uint64(1)<<(8*size-1)
		// Negative zero is not above signBit, so it gets the key of positive zero.
		if number > signBit {
			return appendBigEndian(dst, ^number, size)
		}
		return appendBigEndian(dst, number|signBit, size)
	case catalog.KindDecimal, catalog.KindBit, catalog.KindYear, catalog.KindTime, catalog.KindDateTime, catalog.KindTimestamp:
		return append(dst, value...)
	case catalog.KindChar, catalog.KindVarChar, catalog.KindText:
		return getWeightEncoder(t.Collation).appendKey(dst, value)
	default:
		return appendEscaped(dst, value)
	}
}

func appendReversed(dst, value []byte) []byte {
	for i := len(value) - 1; i >= 0; i-- {
		dst = append(dst, value[i])
	}
	return dst
}

// appendEscaped writes each zero byte as 00 FF and ends the value with 00 00.
func appendEscaped(dst, value []byte) []byte {
	for {
		zero := bytes.IndexByte(value, 0)
		if zero < 0 {
			return append(append(dst, value...), 0, 0)
		}
		dst, value = append(append(dst, value[:zero+1]...), 0xFF), value[zero+1:]
	}
}
