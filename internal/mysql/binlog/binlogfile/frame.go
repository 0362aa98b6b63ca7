package binlogfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sort"

	"github.com/transload/transload/internal/base/compression"
	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/mysql/binlog"
)

// A compressed file is a sequence of frames. Each holds up to maxFrameSize bytes of the plain file, and names their position. Where frames
// overlap the later one counts, so that every write, also a repair, is an append. See journal/compressed-logs.md.
//
//	frameMagic, position u64, content size u32, payload size u32, CRC-32C of the payload u32, CRC-32C of the header u32, payload
//
// The payload is a block of package compression, or the content itself if the sizes are equal. A frame without content is padding.
// The header's checksum also covers the frame's offset, so a search after a corrupt range does not accept a frame that a row holds.
const (
	frameMagic      = "\xfetl1"
	frameHeaderSize = 28
	maxFrameSize    = 256 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// frame locates a frame. An offset is in the stored file, and a position in the plain one.
type frame struct {
	offset, position         int64
	contentSize, payloadSize uint32
}

func (f frame) getEndOffset() int64 { return f.offset + frameHeaderSize + int64(f.payloadSize) }

func computeHeaderChecksum(header []byte, offset int64) uint32 {
	return crc32.Update(crc32.Checksum(header[:frameHeaderSize-crc32.Size], checksumTable), checksumTable, binary.LittleEndian.AppendUint64(nil, uint64(offset)))
}

// writeHeader fills the start of encoded, whose remainder is the payload.
func (f frame) writeHeader(encoded []byte) {
	header := binary.LittleEndian.AppendUint64(append(encoded[:0], frameMagic...), uint64(f.position))
	header = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(header, f.contentSize), f.payloadSize)
	header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(encoded[frameHeaderSize:], checksumTable))
	binary.LittleEndian.PutUint32(encoded[len(header):], computeHeaderChecksum(encoded, f.offset))
}

func parseFrameHeader(header []byte, offset int64) (parsed frame, isValid bool) {
	if len(header) < frameHeaderSize || !bytes.HasPrefix(header, []byte(frameMagic)) || binary.LittleEndian.Uint32(header[24:]) != computeHeaderChecksum(header, offset) {
		return frame{}, false
	}
	parsed = frame{offset, int64(binary.LittleEndian.Uint64(header[4:])), binary.LittleEndian.Uint32(header[12:]), binary.LittleEndian.Uint32(header[16:])}
	return parsed, parsed.position >= 0 && max(parsed.contentSize, parsed.payloadSize) <= maxFrameSize
}

// encodeFrame reuses the memory of buffer.
func encodeFrame(buffer, content []byte, offset, position int64) (frame, []byte) {
	encoded := compression.AppendBlock(append(buffer[:0], make([]byte, frameHeaderSize)...), content)
	if len(encoded)-frameHeaderSize >= len(content) {
		encoded = append(encoded[:frameHeaderSize], content...)
	}
	created := frame{offset, position, uint32(len(content)), uint32(len(encoded) - frameHeaderSize)}
	created.writeHeader(encoded)
	return created, encoded
}

// frameDecoder keeps the content of the last frame that it has read.
type frameDecoder struct {
	current          frame
	encoded, content []byte
}

func (d *frameDecoder) readFrame(file io.ReaderAt, next frame) (content []byte, err error) {
	if next == d.current {
		return d.content, nil
	}
	d.current, d.encoded = frame{}, slices.Grow(d.encoded[:0], frameHeaderSize+int(next.payloadSize))[:frameHeaderSize+next.payloadSize]
	if count, err := file.ReadAt(d.encoded, next.offset); count < len(d.encoded) && err != io.EOF {
		return nil, err
	} else if parsed, isValid := parseFrameHeader(d.encoded[:count], next.offset); !isValid || parsed != next ||
		crc32.Checksum(d.encoded[frameHeaderSize:count], checksumTable) != binary.LittleEndian.Uint32(d.encoded[20:]) {
		return nil, fmt.Errorf("%w: the frame at offset %d has an invalid checksum", binlog.ErrCorrupt, next.offset)
	}
	if payload := d.encoded[frameHeaderSize:]; next.payloadSize == next.contentSize {
		d.content = append(d.content[:0], payload...)
	} else if d.content, err = compression.DecodeBlock(d.content, payload, maxFrameSize); err != nil || len(d.content) != int(next.contentSize) {
		return nil, fmt.Errorf("%w: the frame at offset %d does not decompress to %d bytes", binlog.ErrCorrupt, next.offset, next.contentSize)
	}
	d.current = next
	return d.content, nil
}

// extent is the part of a frame, by positions, that no later frame overlaps.
type extent struct {
	start, end int64
	frame      frame
}

// frameIndex has disjoint extents in ascending order.
type frameIndex []extent

// findExtent returns the index of the first extent that ends after position.
func (x frameIndex) findExtent(position int64) int {
	return sort.Search(len(x), func(i int) bool { return x[i].end > position })
}

func (x frameIndex) addFrame(added frame) frameIndex {
	if added.contentSize == 0 {
		return x
	}
	start, end := added.position, added.position+int64(added.contentSize)
	first, last := x.findExtent(start), x.findExtent(end)
	replacements := []extent{{start, end, added}}
	if first < len(x) && x[first].start < start {
		replacements = slices.Insert(replacements, 0, extent{x[first].start, start, x[first].frame})
	}
	if last < len(x) {
		x[last].start = max(x[last].start, end)
	}
	return slices.Replace(x, first, last, replacements...)
}

// scanFrames indexes the frames that end within storedSize. It skips corrupt and unreadable ranges.
func scanFrames(file io.ReaderAt, storedSize int64) (index frameIndex, _ error) {
	const pageSize = 4 << 10
	buffer := make([]byte, pageSize+frameHeaderSize)
	for offset := int64(0); offset+frameHeaderSize <= storedSize; {
		// Each read has the headers that start in one page.
		pageRemainder := int(pageSize - offset%pageSize)
		count, err := file.ReadAt(buffer[:pageRemainder+frameHeaderSize], offset)
		if err != nil && !diskfile.IsUnreadable(err) {
			return nil, err
		}
		if next, isValid := parseFrameHeader(buffer[:count], offset); isValid && next.getEndOffset() <= storedSize {
			index, offset = index.addFrame(next), next.getEndOffset()
		} else if distance := bytes.Index(buffer[1:max(count, 1)], []byte(frameMagic)); distance >= 0 {
			offset += 1 + int64(distance)
		} else {
			offset += int64(pageRemainder)
		}
	}
	return index, nil
}
