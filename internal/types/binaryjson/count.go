package binaryjson

// CountValues returns the number of nodes that Decode would allocate for a document, without allocating them. For a corrupt
// document the result is at most its length.
func CountValues(encoded []byte) int {
	if len(encoded) == 0 {
		return 1
	}
	return NewView(encoded).CountValues()
}

// CountValues returns the number of nodes that Decode would allocate for v.
func (v View) CountValues() int {
	remaining := len(v.data)
	subtractChildren(&remaining, v.valueType, v.data, v.depth)
	return 1 + len(v.data) - max(remaining, 0)
}

// subtractChildren subtracts the number of descendants of a value from remaining, and stops when that is exhausted.
func subtractChildren(remaining *int, valueType byte, data []byte, depth int) {
	offsetSize, keyEntrySize := getOffsetSize(valueType == typeLargeObject || valueType == typeLargeArray), 0
	if valueType > typeLargeArray || depth >= MaxDepth || len(data) < 2*offsetSize {
		return
	}
	if valueType <= typeLargeObject {
		keyEntrySize = offsetSize + 2
	}
	count := int(readUint(data, offsetSize))
	*remaining -= count
	entries := data[min(2*offsetSize+count*keyEntrySize, len(data)):]
	for ; count > 0 && *remaining > 0 && len(entries) > offsetSize; count, entries = count-1, entries[1+offsetSize:] {
		if offset := int(readUint(entries[1:], offsetSize)); entries[0] <= typeLargeArray && offset < len(data) {
			subtractChildren(remaining, entries[0], data[offset:], depth+1)
		}
	}
}
