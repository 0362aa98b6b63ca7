package delta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/golang/snappy"

	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/transport"
)

// Checkpoint is an open, read-only checkpoint. It is safe for concurrent use.
type Checkpoint struct {
	filesystem vfs.FS
	database   *storage.DB
}

// Open opens the checkpoint in directory.
func Open(filesystem vfs.FS, directory string) (*Checkpoint, error) {
	database, err := storage.OpenReadOnly(filesystem, directory)
	if err != nil {
		return nil, err
	}
	return &Checkpoint{filesystem, database}, nil
}

// Close closes the checkpoint. No range may be in progress.
func (c *Checkpoint) Close() error { return c.database.Close() }

// ListRanges divides the whole key space into ranges of about size bytes on disk.
func (c *Checkpoint) ListRanges(size int64) ([]Range, error) {
	splitKeys, err := c.database.ListSplitKeys(uint64(size))
	ranges := []Range{{}}
	for _, key := range splitKeys {
		ranges[len(ranges)-1].Upper = key
		ranges = append(ranges, Range{Lower: key})
	}
	return ranges, err
}

// ServeRange answers one FetchPatch.
func (c *Checkpoint) ServeRange(stream io.ReadWriter) (err error) {
	request, err := transport.ReadJSON[rangeRequest](stream)
	if err != nil {
		return err
	}
	comparison := comparison{stream: stream, indexes: map[uint64]int{}}
	if comparison.hasher, err = newHasher(request.HashKey); err != nil {
		return err
	}
	if comparison.iterator, err = c.database.NewUnjoinedIterator(request.Lower, request.Upper); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, comparison.iterator.Close()) }()
	comparison.isValid = comparison.iterator.Next()
	var chunk []byte
	for isLast := false; !isLast && err == nil; {
		if chunk, err = transport.ReadFrame(stream, chunk, maximumFrameSize); err == nil {
			isLast, err = comparison.serveChunk(chunk)
		}
	}
	return err
}

// comparison is the sender's state within one range.
type comparison struct {
	stream   io.Writer
	hasher   *hasher
	iterator storage.Iterator
	isValid  bool

	// indexes maps the chunk's hashes to their positions. It is filled at the
	// first difference, so equal chunks never pay for it.
	indexes map[uint64]int
	// The pairs from keptStart to keptEnd are kept and not yet announced.
	keptStart, keptEnd int
	operations, frame  []byte
}

func (c *comparison) serveChunk(chunk []byte) (isLast bool, err error) {
	decoder := transport.Decoder{Remaining: chunk}
	isLast, endKey, hashes := decoder.ReadVarint() != 0, decoder.ReadBytes(), decoder.Remaining
	if decoder.Err != nil || len(hashes)%hashSize != 0 {
		return false, transport.ErrMalformedFrame
	}
	clear(c.indexes)
	c.keptStart, c.keptEnd = 0, 0
	var checkSum uint64
	for ; c.isValid && (isLast || bytes.Compare(c.iterator.Key(), endKey) < 0); c.isValid = c.iterator.Next() {
		key, value := c.iterator.Key(), c.iterator.Value()
		if c.iterator.Err() != nil {
			break
		}
		hash, check := c.hasher.hashPair(key, value)
		index, found := c.findIndex(hashes, hash)
		if !found || index != c.keptEnd {
			c.appendKeepOperation()
		}
		if found {
			if c.keptStart == c.keptEnd {
				c.keptStart = index
			}
			c.keptEnd, checkSum = index+1, checkSum+check
			continue
		}
		c.operations = transport.AppendBytes(transport.AppendBytes(append(c.operations, opSet), key), value)
		if len(c.operations) >= responseSize {
			if err := c.sendOperations(); err != nil {
				return false, err
			}
		}
	}
	if err := c.iterator.Err(); err != nil {
		return false, err
	}
	c.appendKeepOperation()
	c.operations = transport.AppendVarints(c.operations, opEnd, checkSum)
	return isLast, c.sendOperations()
}

// findIndex looks for hash among the pairs that follow the last kept one.
func (c *comparison) findIndex(hashes []byte, hash uint64) (index int, found bool) {
	count := len(hashes) / hashSize
	// The pair is usually the next one, or follows one that was updated.
	for index = c.keptEnd; index < min(c.keptEnd+4, count); index++ {
		if binary.LittleEndian.Uint64(hashes[index*hashSize:]) == hash {
			return index, true
		}
	}
	if len(c.indexes) == 0 {
		for index = c.keptEnd; index < count; index++ {
			c.indexes[binary.LittleEndian.Uint64(hashes[index*hashSize:])] = index
		}
	}
	index, found = c.indexes[hash]
	return index, found && index >= c.keptEnd
}

func (c *comparison) appendKeepOperation() {
	if c.keptEnd > c.keptStart {
		c.operations = transport.AppendVarints(c.operations, opKeep, uint64(c.keptStart), uint64(c.keptEnd-c.keptStart))
		c.keptStart = c.keptEnd
	}
}

func (c *comparison) sendOperations() error {
	size := transport.FrameHeaderSize + snappy.MaxEncodedLen(len(c.operations))
	c.frame = slices.Grow(c.frame[:0], size)[:size]
	compressed := snappy.Encode(c.frame[transport.FrameHeaderSize:], c.operations)
	c.frame, c.operations = c.frame[:transport.FrameHeaderSize+len(compressed)], c.operations[:0]
	transport.SealFrame(c.frame)
	_, err := c.stream.Write(c.frame)
	return err
}
