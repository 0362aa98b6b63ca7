// Package delta turns one checkpoint into another by transferring only the keys
// that differ. It compares content, so it needs no history on either side.
//
// For one key range, the receiver sends a hash of each of its key-value pairs, in
// chunks. For each chunk the sender answers, in key order, which pairs to keep
// and which to set. The receiver writes the result as a patch: an sstable that
// it ingests into its own checkpoint once every range is done.
//
//	chunk   is last u8, end key, hashes (8 bytes each)
//	answer  Snappy-compressed frames of operations; the last operation is opEnd
//
// Keys and values are preceded by their lengths, as unsigned varints.
package delta

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/transload/transload/internal/transport"
)

const (
	// opKeep has the position and the count of consecutive pairs of the chunk.
	opKeep = iota
	// opSet has a key and a value.
	opSet
	// opEnd has the sum of the check values of the kept pairs.
	opEnd
)

const (
	hashSize = 8
	// A chunk ends at whichever limit it reaches first.
	chunkKeyCount = 8192
	chunkDataSize = 2 << 20
	responseSize  = 256 << 10
	// maximumFrameSize admits one value of MySQL's maximum size.
	maximumFrameSize = 1<<30 + 2*chunkDataSize
)

// Range is the keys of [Lower, Upper). A nil bound is unlimited.
type Range struct {
	Lower []byte `json:"lower"`
	Upper []byte `json:"upper"`
}

type rangeRequest struct {
	Range
	HashKey [16]byte `json:"hash_key"`
}

// hasher computes GMAC under a random key, so clients cannot choose rows that
// collide. One half of a tag matches pairs. The other half verifies the matches
// of a chunk, and a mismatch repeats the range under a new key.
type hasher struct {
	mac    cipher.AEAD
	buffer []byte
	nonce  [12]byte
	tag    [16]byte
}

func newHasher(key [16]byte) (*hasher, error) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	mac, err := cipher.NewGCM(block)
	return &hasher{mac: mac}, err
}

func (h *hasher) hashPair(key, value []byte) (hash, check uint64) {
	h.buffer = append(transport.AppendBytes(h.buffer[:0], key), value...)
	tag := h.mac.Seal(h.tag[:0], h.nonce[:], nil, h.buffer)
	return binary.LittleEndian.Uint64(tag), binary.LittleEndian.Uint64(tag[hashSize:])
}
