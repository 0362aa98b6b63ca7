package binaryjson

import (
	"cmp"
	"encoding/binary"
	"sync"
)

// arena supplies the memory of a tree that is used within one call.
type arena struct {
	nodes []Node
	// pending holds the children of the containers that the parser has not closed yet.
	pending []Node
	bytes   []byte
}

// maxPooledNodeCount and maxPooledByteCount keep the memory of a huge document out of the pool.
const (
	maxPooledNodeCount = 4096
	maxPooledByteCount = 1 << 20
)

var arenaPool = sync.Pool{New: func() any { return new(arena) }}

func (a *arena) release() {
	if cap(a.nodes) <= maxPooledNodeCount && cap(a.pending) <= maxPooledNodeCount && cap(a.bytes) <= maxPooledByteCount {
		clear(a.nodes)
		clear(a.pending)
		a.nodes, a.pending, a.bytes = a.nodes[:0], a.pending[:0], a.bytes[:0]
		arenaPool.Put(a)
	}
}

func (a *arena) allocateNodes(count int) []Node {
	if cap(a.nodes)-len(a.nodes) < count {
		a.nodes = make([]Node, 0, max(count, min(2*cap(a.nodes)+8, maxPooledNodeCount)))
	}
	start := len(a.nodes)
	a.nodes = a.nodes[:start+count]
	return a.nodes[start : start+count : start+count]
}

type decoder struct {
	arena *arena
	// budget is the count of bytes not yet attributed to a value. Overlapping values, which could
	// expand exponentially, exhaust it.
	budget int
}

// Decode returns the tree of a binary document. The tree aliases encoded. An empty document is null.
func Decode(encoded []byte) (Node, error) { return decodeDocument(new(arena), encoded) }

// VisitDocument is Decode for a tree that is valid only during the call of visit, and so needs no memory of its own.
func VisitDocument(encoded []byte, visit func(root *Node) error) error {
	memory := arenaPool.Get().(*arena)
	defer memory.release()
	root, err := decodeDocument(memory, encoded)
	if err != nil {
		return err
	}
	return visit(&root)
}

func decodeDocument(memory *arena, encoded []byte) (root Node, err error) {
	if len(encoded) > 0 {
		d := decoder{arena: memory, budget: len(encoded)}
		err = d.decodeValue(&root, encoded[0], encoded[1:], 0)
	}
	return root, err
}

func (d *decoder) decodeValue(n *Node, valueType byte, data []byte, depth int) error {
	switch {
	case valueType <= typeLargeArray:
		return d.decodeContainer(n, View{valueType, data, depth})
	case valueType <= typeDouble:
		return decodeScalar(n, valueType, data)
	case valueType == typeString:
		n.Kind = KindString
	case valueType == typeOpaque && len(data) > 0:
		n.Kind, n.FieldType, data = KindOpaque, data[0], data[1:]
	default:
		return ErrCorrupt
	}
	length, size := binary.Uvarint(data)
	if size <= 0 || length > uint64(min(len(data)-size, d.budget)) {
		return ErrCorrupt
	}
	d.budget -= int(length)
	n.Bytes = data[size : size+int(length) : size+int(length)]
	return nil
}

func decodeScalar(n *Node, valueType byte, data []byte) error {
	size := getScalarSize(valueType)
	if len(data) < size {
		return ErrCorrupt
	}
	number := readUint(data, size)
	switch valueType {
	case typeLiteral:
		if n.Kind = Kind(number); n.Kind > KindFalse {
			return ErrCorrupt
		}
	case typeInt16, typeInt32, typeInt64:
		shift := 64 - 8*size
		n.Kind, n.Bits = KindInt, uint64(int64(number<<shift)>>shift)
	case typeDouble:
		const exponentBits = 0x7FF << 52
		if n.Kind, n.Bits = KindDouble, number; number&exponentBits == exponentBits {
			return ErrCorrupt
		}
	default:
		n.Kind, n.Bits = KindUint, number
	}
	return nil
}

func (d *decoder) decodeContainer(n *Node, value View) error {
	container, err := value.Open()
	if d.budget -= container.headerSize; err != nil || d.budget < 0 {
		return cmp.Or(err, ErrCorrupt)
	}
	if n.Kind = KindArray; value.IsObject() {
		n.Kind = KindObject
	}
	n.Children = d.arena.allocateNodes(container.Count)
	for i := range n.Children {
		child := &n.Children[i]
		if n.Kind == KindObject {
			child.Key, err = container.getKey(i)
			if d.budget -= len(child.Key); err != nil || d.budget < 0 {
				return ErrCorrupt
			}
		}
		if value, err = container.GetChild(i); err == nil {
			err = d.decodeValue(child, value.valueType, value.data, value.depth)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readUint(data []byte, size int) uint64 {
	switch size {
	case 1:
		return uint64(data[0])
	case 2:
		return uint64(binary.LittleEndian.Uint16(data))
	case 4:
		return uint64(binary.LittleEndian.Uint32(data))
	default:
		return binary.LittleEndian.Uint64(data)
	}
}
