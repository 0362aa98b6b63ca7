// Package binaryjson converts between JSON text, a tree of nodes, and the binary JSON format that
// MySQL stores and logs.
package binaryjson

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"
)

// MaxDepth is MySQL's limit on the nesting of arrays and objects.
const MaxDepth = 100

// The errors of this package.
var (
	ErrCorrupt    = errors.New("corrupt binary JSON")
	ErrTooDeep    = errors.New("JSON document is nested deeper than 100 levels")
	ErrKeyTooLong = errors.New("JSON object key is longer than 65535 bytes")
)

// Kind is the type of a JSON value.
type Kind uint8

// The kinds of JSON values.
const (
	KindNull Kind = iota
	KindTrue
	KindFalse
	KindInt
	KindUint
	KindDouble
	KindString
	// KindOpaque is a value of a MySQL type without a JSON equivalent, such as DECIMAL or DATETIME.
	KindOpaque
	KindArray
	KindObject
)

// MySQL's field types of the opaque values that have a text form of their own.
const (
	FieldTypeTimestamp = 7
	FieldTypeDate      = 10
	FieldTypeTime      = 11
	FieldTypeDateTime  = 12
	FieldTypeDecimal   = 246
	fieldTypeVarString = 253
)

// TimeModulus reduces a TIME that WrapsHours when MySQL prints or converts it, because it reads only 5 bits of the hours. Comparisons see them all.
const TimeModulus = 32 * time.Hour

// Node is a JSON value. The zero Node is null.
type Node struct {
	Kind Kind
	// FieldType is the MySQL type of an opaque value.
	FieldType byte
	// WrapsHours marks a TIME that has not been stored yet; see TimeModulus.
	WrapsHours bool
	// isLarge and size describe the encoding of a container while it is being encoded.
	isLarge bool
	size    uint32
	// Bits holds an int64, a uint64, or the IEEE 754 bits of a double.
	Bits uint64
	// Bytes holds a string in UTF-8 or the content of an opaque value: precision, scale and binary
	// DECIMAL, or a packed temporal value (see package scalar) in eight little-endian bytes.
	Bytes []byte
	// Key is the name of a member of an object.
	Key []byte
	// Children are the elements of an array, or the members of an object in CompareKeys order.
	Children []Node
}

// CompareKeys orders the members of an object as MySQL does: by key length, then bytewise.
func CompareKeys(a, b []byte) int {
	if order := cmp.Compare(len(a), len(b)); order != 0 {
		return order
	}
	return bytes.Compare(a, b)
}

// FindMember returns the index in Children at which the object has key or would have it inserted.
func (n *Node) FindMember(key []byte) (index int, isFound bool) {
	// slices.BinarySearchFunc would copy each Node that it compares.
	return sort.Find(len(n.Children), func(i int) int { return CompareKeys(key, n.Children[i].Key) })
}

// SortMembers puts members in CompareKeys order. Of members with equal keys it keeps the last.
func SortMembers(members []Node) []Node {
	isSorted := true
	for i := 1; i < len(members) && isSorted; i++ {
		isSorted = CompareKeys(members[i-1].Key, members[i].Key) < 0
	}
	if isSorted {
		return members
	}
	slices.Reverse(members)
	slices.SortStableFunc(members, func(a, b Node) int { return CompareKeys(a.Key, b.Key) })
	return slices.CompactFunc(members, func(a, b Node) bool { return bytes.Equal(a.Key, b.Key) })
}

// The type bytes of the binary format.
const (
	typeSmallObject = iota
	typeLargeObject
	typeSmallArray
	typeLargeArray
	typeLiteral
	typeInt16
	typeUint16
	typeInt32
	typeUint32
	typeInt64
	typeUint64
	typeDouble
	typeString
	typeOpaque = 15
)

// getOffsetSize returns the size of the counts and offsets of a container.
func getOffsetSize(isLarge bool) int {
	if isLarge {
		return 4
	}
	return 2
}

// isInlined reports whether a container stores a value of valueType in place of its offset.
func isInlined(valueType byte, isLarge bool) bool {
	return valueType >= typeLiteral && (valueType <= typeUint16 || (isLarge && valueType <= typeUint32))
}

// getScalarSize returns the size of a literal or number.
func getScalarSize(valueType byte) int {
	return int("\x01\x02\x02\x04\x04\x08\x08\x08"[valueType-typeLiteral])
}
