package binaryjson

import "sort"

// View is a value inside a binary document, whose children are located without decoding their siblings.
type View struct {
	valueType byte
	data      []byte
	depth     int
}

// NewView returns the root of a document that is not empty.
func NewView(encoded []byte) View { return View{valueType: encoded[0], data: encoded[1:]} }

// IsObject reports whether v is an object.
func (v View) IsObject() bool { return v.valueType <= typeLargeObject }

// IsArray reports whether v is an array.
func (v View) IsArray() bool { return v.valueType == typeSmallArray || v.valueType == typeLargeArray }

// Decode returns the tree of v, which aliases the document, and the number of bytes that it was decoded from.
func (v View) Decode() (root Node, byteCount int, err error) {
	d := decoder{arena: new(arena), budget: len(v.data)}
	err = d.decodeValue(&root, v.valueType, v.data, v.depth)
	return root, len(v.data) - d.budget, err
}

// Container is the header of an array or object.
type Container struct {
	// Count is the number of children.
	Count                                int
	data                                 []byte
	isLarge                              bool
	offsetSize, keyEntrySize, headerSize int
	depth                                int
}

// Open requires an array or an object.
func (v View) Open() (c Container, err error) {
	if v.depth >= MaxDepth {
		return c, ErrTooDeep
	}
	c.isLarge, c.depth = v.valueType == typeLargeObject || v.valueType == typeLargeArray, v.depth
	if c.offsetSize = getOffsetSize(c.isLarge); v.IsObject() {
		c.keyEntrySize = c.offsetSize + 2
	}
	if len(v.data) < 2*c.offsetSize {
		return c, ErrCorrupt
	}
	count, size := int(readUint(v.data, c.offsetSize)), int(readUint(v.data[c.offsetSize:], c.offsetSize))
	if c.headerSize = 2*c.offsetSize + count*(c.keyEntrySize+1+c.offsetSize); size > len(v.data) || c.headerSize > size {
		return c, ErrCorrupt
	}
	c.Count, c.data = count, v.data[:size]
	return c, nil
}

// getKey requires an object.
func (c *Container) getKey(index int) ([]byte, error) {
	entry := c.data[2*c.offsetSize+index*c.keyEntrySize:]
	offset, length := int(readUint(entry, c.offsetSize)), int(readUint(entry[c.offsetSize:], 2))
	if offset+length > len(c.data) {
		return nil, ErrCorrupt
	}
	return c.data[offset : offset+length : offset+length], nil
}

// FindMember returns the index of the member of an object with key.
func (c *Container) FindMember(key []byte) (index int, isFound bool, err error) {
	index, isFound = sort.Find(c.Count, func(index int) int {
		member, keyErr := c.getKey(index)
		if keyErr != nil {
			err = keyErr
		}
		return CompareKeys(key, member)
	})
	return index, isFound, err
}

// GetChild requires 0 <= index < c.Count.
func (c *Container) GetChild(index int) (View, error) {
	entry := c.data[2*c.offsetSize+c.Count*c.keyEntrySize+index*(1+c.offsetSize):]
	child := View{entry[0], entry[1:], c.depth + 1}
	if !isInlined(child.valueType, c.isLarge) {
		offset := int(readUint(child.data, c.offsetSize))
		if offset < c.headerSize || offset > len(c.data) {
			return child, ErrCorrupt
		}
		child.data = c.data[offset:]
	}
	return child, nil
}

// DecodeOutline returns the container with null for the value of each child, and the number of bytes that it was decoded from.
func (c *Container) DecodeOutline() (root Node, byteCount int, err error) {
	root = Node{Kind: KindArray, Children: make([]Node, c.Count)}
	if c.keyEntrySize > 0 {
		root.Kind = KindObject
		for i := 0; i < c.Count && err == nil; i++ {
			root.Children[i].Key, err = c.getKey(i)
		}
	}
	return root, c.headerSize, err
}
