package binlogfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/mysql/binlog"
)

// Content gives access by position to a binlog file, which is stored plain or compressed. It buffers the last writes, and its readers
// see that buffer, so a replica at the end of the file causes neither a disk access nor a small frame. It is safe for concurrent use.
type Content struct {
	file         vfs.File
	isCompressed bool
	// storedSize is the offset of the next frame. It changes only with mutex, and stays zero in a plain file.
	storedSize atomic.Int64

	mutex sync.Mutex
	// index is loaded by the first access.
	index     frameIndex
	isIndexed bool
	// buffer has the unwritten bytes from bufferPosition on.
	buffer, encoded []byte
	bufferPosition  int64
}

// NewPlainContent takes over file, which is in MySQL's format.
func NewPlainContent(file vfs.File) *Content { return &Content{file: file} }

// NewCompressedContent takes over file. It ignores and overwrites the bytes after storedSize, which a crash may have left.
func NewCompressedContent(file vfs.File, storedSize int64) *Content {
	content := &Content{file: file, isCompressed: true}
	content.storedSize.Store(storedSize)
	return content
}

// OpenContent opens a file of unknown format and size for reading.
func OpenContent(fs vfs.FS, path string) (*Content, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	magic := make([]byte, len(frameMagic))
	if _, _ = file.ReadAt(magic, 0); string(magic) == frameMagic { // The first reader reports an error.
		return NewCompressedContent(file, info.Size()), nil
	}
	return NewPlainContent(file), nil
}

// errUnreadableEnd means that a file is truncated or its last frames are corrupt, or else that a crash has left those bytes.
var errUnreadableEnd = errors.New("the file does not end with an intact frame")

// OpenPlain returns the bytes of a plain or compressed file, in MySQL's format. They end with an error if an intact frame does not end the file.
func OpenPlain(fs vfs.FS, path string) (io.ReadCloser, error) {
	content, err := OpenContent(fs, path)
	if err != nil {
		return nil, err
	}
	return plainReader{content, io.NewSectionReader(content.NewReader(), 0, math.MaxInt64)}, nil
}

type plainReader struct {
	*Content
	input io.Reader
}

// Read reports lost frames at the end, because a frame often ends with a transaction, so that the events before them seem complete.
func (r plainReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.input.Read(buffer)
	if !errors.Is(err, io.EOF) {
		return byteCount, err
	}
	var endOffset int64
	for _, indexed := range r.index {
		endOffset = max(endOffset, indexed.frame.getEndOffset())
	}
	if endOffset < r.StoredSize() {
		err = fmt.Errorf("%w: %d bytes follow offset %d", errUnreadableEnd, r.StoredSize()-endOffset, endOffset)
	}
	return byteCount, err
}

// StoredSize returns the bytes of the written frames, which is zero for a plain file.
func (c *Content) StoredSize() int64 { return c.storedSize.Load() }

// MeasureSize returns the end of the last byte, except for those that Flush has yet to write.
func (c *Content) MeasureSize() (int64, error) {
	if !c.isCompressed {
		info, err := c.file.Stat()
		if err != nil {
			return 0, err
		}
		return info.Size(), nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.loadIndex(); err != nil || len(c.index) == 0 {
		return 0, err
	}
	return c.index[len(c.index)-1].end, nil
}

func (c *Content) loadIndex() (err error) {
	if !c.isIndexed {
		c.index, err = scanFrames(c.file, c.StoredSize())
		c.isIndexed = err == nil
	}
	return err
}

// WriteAt implements io.WriterAt. The bytes are in the file after the next Flush.
func (c *Content) WriteAt(data []byte, position int64) (byteCount int, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for byteCount < len(data) {
		if next := position + int64(byteCount); len(c.buffer) == maxFrameSize || next != c.bufferPosition+int64(len(c.buffer)) {
			if err := c.writeBuffer(); err != nil {
				return byteCount, err
			}
			c.bufferPosition = next
		}
		count := min(len(data)-byteCount, maxFrameSize-len(c.buffer))
		c.buffer, byteCount = append(c.buffer, data[byteCount:][:count]...), byteCount+count
	}
	return byteCount, nil
}

// Flush writes the buffer to the file.
func (c *Content) Flush() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writeBuffer()
}

func (c *Content) writeBuffer() error {
	switch {
	case len(c.buffer) == 0:
	case c.isCompressed:
		if err := c.loadIndex(); err != nil {
			return err
		}
		var added frame
		added, c.encoded = encodeFrame(c.encoded, c.buffer, c.StoredSize(), c.bufferPosition)
		if _, err := c.file.WriteAt(c.encoded, added.offset); err != nil {
			return err
		}
		c.index = c.index.addFrame(added)
		c.storedSize.Store(added.getEndOffset())
	default:
		if _, err := c.file.WriteAt(c.buffer, c.bufferPosition); err != nil {
			return err
		}
	}
	c.buffer, c.bufferPosition = c.buffer[:0], c.bufferPosition+int64(len(c.buffer))
	return nil
}

// PadUnusedRanges overwrites the frames that a repair has replaced. A disk then remaps their unreadable sectors, and later scans need no search.
// Those replacements must be durable.
func (c *Content) PadUnusedRanges() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var offset int64
	for _, used := range slices.SortedFunc(slices.Values(c.index), func(a, b extent) int { return cmp.Compare(a.frame.offset, b.frame.offset) }) {
		for used.frame.offset-offset >= frameHeaderSize {
			padding := frame{offset: offset, payloadSize: uint32(min(used.frame.offset-offset-frameHeaderSize, maxFrameSize))}
			encoded := bytes.Repeat([]byte{0xff}, frameHeaderSize+int(padding.payloadSize))
			padding.writeHeader(encoded)
			if _, err := c.file.WriteAt(encoded, offset); err != nil {
				return err
			}
			offset = padding.getEndOffset()
		}
		offset = used.frame.getEndOffset()
	}
	return nil
}

// SyncData makes the bytes before the last Flush durable. It blocks no other method.
func (c *Content) SyncData() error { return c.file.SyncData() }

// Close discards the buffer.
func (c *Content) Close() error { return c.file.Close() }

// NewReader returns a reader for one goroutine. It fails with a binlog.ErrCorrupt at a position whose frame is corrupt.
func (c *Content) NewReader() io.ReaderAt { return &contentReader{content: c} }

type contentReader struct {
	content *Content
	decoder frameDecoder
}

func (r *contentReader) ReadAt(output []byte, position int64) (byteCount int, err error) {
	for byteCount < len(output) && err == nil {
		var count int
		count, err = r.readPart(output[byteCount:], position+int64(byteCount))
		byteCount += count
	}
	return byteCount, err
}

// readPart reads from the buffer, or else from one extent.
func (r *contentReader) readPart(output []byte, position int64) (int, error) {
	byteCount, found, err := r.content.readBufferOrFindExtent(output, position)
	if byteCount > 0 || err != nil {
		return byteCount, err
	}
	output = output[:min(int64(len(output)), found.end-position)]
	if !r.content.isCompressed {
		return r.content.file.ReadAt(output, position)
	}
	decoded, err := r.decoder.readFrame(r.content.file, found.frame)
	if err != nil {
		return 0, err
	}
	return copy(output, decoded[position-found.frame.position:]), nil
}

func (c *Content) readBufferOrFindExtent(output []byte, position int64) (byteCount int, found extent, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if offset := position - c.bufferPosition; offset >= 0 && offset < int64(len(c.buffer)) {
		return copy(output, c.buffer[offset:]), found, nil
	}
	found.end = math.MaxInt64
	isBeforeBuffer := len(c.buffer) > 0 && position < c.bufferPosition
	if c.isCompressed {
		if err := c.loadIndex(); err != nil {
			return 0, found, err
		}
		switch index := c.index.findExtent(position); {
		case index == len(c.index) && !isBeforeBuffer:
			return 0, found, io.EOF
		case index == len(c.index) || c.index[index].start > position:
			return 0, found, fmt.Errorf("%w: no valid frame has position %d", binlog.ErrCorrupt, position)
		default:
			found = c.index[index]
		}
	}
	if isBeforeBuffer {
		found.end = min(found.end, c.bufferPosition)
	}
	return 0, found, nil
}
