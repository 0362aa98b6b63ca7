package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/generic"
)

const (
	tableSuffix    = ".sst"
	manifestPrefix = "MANIFEST-"
	markerPrefix   = "marker."
	manifestMarker = "manifest"
	formatMarker   = "format-version"

	// A manifest record consists of chunks. The header of each is a checksum u32, a length u16 and a type u8.
	chunkHeaderSize = 7
	fullChunkType   = 1
	firstChunkType  = 2
	middleChunkType = 3
	// No chunk header crosses a multiple of manifestBlockSize.
	manifestBlockSize = 32 << 10
	sectorSize        = 512
)

// IsCorruption reports whether err is caused by stored bytes that differ from those that were written.
func IsCorruption(err error) bool {
	return err != nil && (errors.Is(err, diskfile.ErrCorrupt) || pebble.IsCorruptionError(err))
}

func newCorruptionError(path string, cause error) error {
	return fmt.Errorf("%s is %w: %w", path, diskfile.ErrCorrupt, cause)
}

// ValidateFile verifies the checksums inside the file at path, whose name in its checkpoint is name. Pebble computes
// them from the bytes in memory. The files without checksums hold no data.
func ValidateFile(filesystem vfs.FS, path, name string) error {
	switch {
	case IsTableFile(name):
		return validateDataFile(filesystem, path, isBlobFile(name), diskfile.SkipThrottling)
	case strings.HasPrefix(name, manifestPrefix):
		return validateManifest(filesystem, path, false)
	}
	return nil
}

// ValidateTable verifies the checksums of the footer and of every block of the sstable at path.
func ValidateTable(filesystem vfs.FS, path string) error {
	return validateDataFile(filesystem, path, false, diskfile.SkipThrottling)
}

func validateDataFile(filesystem vfs.FS, path string, isBlob bool, throttle diskfile.Throttle) error {
	err := generic.IfElse(isBlob, validateBlobBlocks, validateTableBlocks)(filesystem, path, throttle)
	if IsCorruption(err) || diskfile.IsUnreadable(err) {
		return newCorruptionError(path, err)
	}
	return err
}

// openTable returns a reader and its file, which closing the reader closes.
func openTable(filesystem vfs.FS, path string) (*sstable.Reader, vfs.File, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return nil, nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, getFormatOptions().MakeReaderOptions())
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("read sstable %s: %w", path, err), readable.Close())
	}
	return reader, file, nil
}

// validateTableBlocks does not decompress the data blocks, unlike Reader.ValidateBlockChecksums.
func validateTableBlocks(filesystem vfs.FS, path string, throttle diskfile.Throttle) error {
	reader, file, err := openTable(filesystem, path)
	if err != nil {
		return err
	}
	defer reader.Close()
	// Opening the reader and reading the layout verify the footer, the properties and the indexes.
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	handles := []block.Handle{layout.RangeDel, layout.RangeKey, layout.BlobReferenceIndex}
	for _, data := range layout.Data {
		handles = append(handles, data.Handle)
	}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	return validateChecksums(file, append(handles, layout.ValueBlock...), throttle)
}

func validateChecksums(file io.ReaderAt, handles []block.Handle, throttle diskfile.Throttle) error {
	var buffer []byte
	for _, handle := range handles {
		if handle.Length == 0 {
			continue
		}
		size := int(handle.Length) + block.TrailerLen
		if err := throttle(size); err != nil {
			return err
		}
		buffer = slices.Grow(buffer[:0], size)[:size]
		if _, err := file.ReadAt(buffer, int64(handle.Offset)); err != nil {
			return err
		}
		if err := block.ValidateChecksum(block.ChecksumTypeCRC32c, buffer, handle); err != nil {
			return err
		}
	}
	return nil
}

// validateCurrentManifest precedes pebble.Open, which takes any invalid record for the end of the manifest and
// deletes the sstables that later records add.
func validateCurrentManifest(filesystem vfs.FS, directory string) error {
	name, err := atomicfs.ReadMarker(filesystem, directory, manifestMarker)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if name == "" {
		return nil
	}
	return validateManifest(filesystem, filesystem.PathJoin(directory, name), true)
}

// validateFormatMarker is for a database whose creation has completed.
func validateFormatMarker(filesystem vfs.FS, directory string) error {
	version, err := atomicfs.ReadMarker(filesystem, directory, formatMarker)
	if err == nil && version == "" {
		return fmt.Errorf("marker %s: %w", formatMarker, fs.ErrNotExist)
	}
	return err
}

func validateManifest(filesystem vfs.FS, path string, allowsTornWrite bool) error {
	content, err := diskfile.ReadAll(filesystem, path)
	if err != nil {
		return err
	}
	offset, err := findInvalidRecord(content)
	if err == nil || allowsTornWrite && isTornWrite(content, offset) {
		return nil
	}
	return newCorruptionError(path, fmt.Errorf("record at offset %d: %w", offset, err))
}

// findInvalidRecord returns the offset and the error of the first invalid record of a manifest, or a nil error.
func findInvalidRecord(content []byte) (int, error) {
	for records := record.NewReader(bytes.NewReader(content), 0); ; {
		offset := int(records.Offset())
		if padding := manifestBlockSize - offset%manifestBlockSize; padding < chunkHeaderSize {
			offset += padding
		}
		next, err := records.Next()
		if errors.Is(err, io.EOF) {
			return 0, nil
		}
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return offset, err
		}
	}
}

// isTornWrite reports whether a crash can explain the invalid record at offset. Each record is synced before the
// next is written, so only the last one can be torn, and it then lacks its end or has a sector of zeros.
func isTornWrite(content []byte, offset int) bool {
	if containsRecordStart(content[min(offset+chunkHeaderSize, len(content)):]) {
		return false
	}
	for start := offset; start < len(content); {
		end := min(start-start%sectorSize+sectorSize, len(content))
		if bytes.Count(content[start:end], []byte{0}) == end-start {
			return true
		}
		start = end
	}
	for offset+chunkHeaderSize <= len(content) {
		chunkType := content[offset+chunkHeaderSize-1]
		end := offset + chunkHeaderSize + int(binary.LittleEndian.Uint16(content[offset+4:]))
		blockEnd := offset - offset%manifestBlockSize + manifestBlockSize
		if chunkType != firstChunkType && chunkType != middleChunkType {
			return end > len(content) && end <= blockEnd && !isCompleteChunk(content, offset)
		}
		// Every chunk but the last of its record fills its block.
		if end != blockEnd {
			return false
		}
		offset = end
	}
	return true
}

// isCompleteChunk reports whether the checksum of the chunk at offset matches the rest of content. Then only its length,
// which the checksum does not cover, is wrong.
func isCompleteChunk(content []byte, offset int) bool {
	corrected := bytes.Clone(content)
	binary.LittleEndian.PutUint16(corrected[offset+4:], uint16(len(content)-offset-chunkHeaderSize))
	_, err := findInvalidRecord(corrected)
	return err == nil
}

func containsRecordStart(content []byte) bool {
	for ; len(content) > chunkHeaderSize; content = content[1:] {
		size, chunkType := chunkHeaderSize+int(binary.LittleEndian.Uint16(content[4:])), content[chunkHeaderSize-1]
		if size <= len(content) && (chunkType == fullChunkType || chunkType == firstChunkType) {
			if _, err := record.NewReader(bytes.NewReader(content[:size]), 0).Next(); err == nil {
				return true
			}
		}
	}
	return false
}

// classifyError marks the errors of opening or copying a database that Pebble does not mark as corruption: a missing
// or truncated file, and an invalid manifest record.
func classifyError(directory string, err error) error {
	if err != nil && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBDoesNotExist) || strings.Contains(err.Error(), "size mismatch") ||
		errors.Is(err, record.ErrInvalidChunk) || errors.Is(err, record.ErrZeroedChunk) || errors.Is(err, record.ErrUnexpectedEOF)) {
		return newCorruptionError(directory, err)
	}
	return err
}
