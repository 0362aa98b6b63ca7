package txn

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/transload/transload/internal/base/tempfile"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	// rowChunkSize is the size at which the rows read from the log are passed on.
	rowChunkSize = 256 << 10
	// A record is its length u64, the size of its change u64, wasChanged u8, its row as the body of a transaction, and its length again.
	recordLengthSize = 8
	recordHeaderSize = recordLengthSize + 9
)

// spilledLog is a stack of changeRecords in a temporary file, which it writes and reads in chunks of whole records.
type spilledLog struct {
	file   *tempfile.File
	chunks []logChunk
	// tail has the records after the last chunk.
	tail []byte
}

// logChunk is the range [start, end) of the file.
type logChunk struct{ start, end int64 }

func newSpilledLog(path string) spilledLog {
	return spilledLog{file: tempfile.New(path, tempfile.DefaultBufferSize, nil)}
}

// clear deletes the file.
func (l *spilledLog) clear() {
	l.file.Close()
	*l = spilledLog{file: l.file}
}

func (l *spilledLog) getTailOffset() int64 {
	if len(l.chunks) == 0 {
		return 0
	}
	return l.chunks[len(l.chunks)-1].end
}

func (l *spilledLog) getSize() int64 { return l.getTailOffset() + int64(len(l.tail)) }

func (l *spilledLog) appendRecord(record changeRecord) error {
	start := len(l.tail)
	l.tail = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(l.tail, 0), uint64(record.size)), 0)
	if record.wasChanged {
		l.tail[len(l.tail)-1] = 1
	}
	l.tail = logentry.AppendBody(l.tail, []logentry.RowChange{record.RowChange}, nil)
	length := uint64(len(l.tail) - start + recordLengthSize)
	binary.BigEndian.PutUint64(l.tail[start:], length)
	// The two halves of a changed key stay in one chunk.
	if l.tail = binary.BigEndian.AppendUint64(l.tail, length); len(l.tail) < rowChunkSize || record.KeyChanged {
		return nil
	}
	// A removed chunk or a failed write may have left bytes.
	err := l.file.Truncate(l.getTailOffset())
	if err == nil {
		_, err = l.file.Write(l.tail)
	}
	if err == nil {
		l.chunks, l.tail = append(l.chunks, logChunk{l.getTailOffset(), l.getSize()}), l.tail[:0]
	}
	return err
}

// removeLastRecord leaves the bytes in the file for the next chunk to overwrite.
func (l *spilledLog) removeLastRecord() (record changeRecord, err error) {
	if len(l.tail) == 0 {
		if l.tail, err = l.readChunk(l.chunks[len(l.chunks)-1]); err != nil {
			return record, err
		}
		l.chunks = l.chunks[:len(l.chunks)-1]
	}
	start := len(l.tail) - int(binary.BigEndian.Uint64(l.tail[len(l.tail)-recordLengthSize:]))
	record, _, err = decodeRecord(bytes.Clone(l.tail[start:]))
	l.tail = l.tail[:start]
	return record, err
}

func (l *spilledLog) readChunk(chunk logChunk) ([]byte, error) {
	content := make([]byte, chunk.end-chunk.start)
	_, err := l.file.ReadAt(content, chunk.start)
	return content, err
}

// decodeRecord returns the first record of encoded, which it aliases.
func decodeRecord(encoded []byte) (_ changeRecord, remainder []byte, err error) {
	length := binary.BigEndian.Uint64(encoded)
	rows, err := logentry.DecodeRows(encoded[recordHeaderSize : length-recordLengthSize])
	if err != nil {
		return changeRecord{}, nil, err
	}
	undo := undoRecord{wasChanged: encoded[recordHeaderSize-1] != 0, size: int(binary.BigEndian.Uint64(encoded[recordLengthSize:]))}
	return changeRecord{rows[0], undo}, encoded[length:], nil
}

// visitRows passes the rows from the record at offset on, a chunk at a time. Their keys and images stay valid.
func (l *spilledLog) visitRows(offset int64, visit func([]logentry.RowChange) error) (err error) {
	var rows []logentry.RowChange
	for err == nil && offset < l.getSize() {
		var chunk []byte
		if index := sort.Search(len(l.chunks), func(i int) bool { return l.chunks[i].end > offset }); index < len(l.chunks) {
			chunk, err = l.readChunk(l.chunks[index])
			chunk = chunk[offset-l.chunks[index].start:]
		} else {
			chunk = bytes.Clone(l.tail[offset-l.getTailOffset():])
		}
		offset, rows = offset+int64(len(chunk)), rows[:0]
		for len(chunk) > 0 && err == nil {
			var record changeRecord
			record, chunk, err = decodeRecord(chunk)
			rows = append(rows, record.RowChange)
		}
		if err == nil {
			err = visit(rows)
		}
	}
	return err
}
