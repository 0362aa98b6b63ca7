package binlogfile

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

// encodeCompressedFile returns a file with two transactions, each in its own frame, and the offset of its last frame.
func encodeCompressedFile(source gtid.Source, isRotated bool) (stored []byte, lastOffset int) {
	encoder, commitTime := binlog.NewEncoder(1), time.Unix(1, 0)
	var position int64
	appendFrame := func(events []byte) {
		_, encoded := encodeFrame(nil, events, int64(len(stored)), position)
		stored, lastOffset, position = append(stored, encoded...), len(stored), position+int64(len(events))
	}
	appendFrame(encoder.EncodeFileHeader(gtid.Set{}))
	for number := uint64(1); number <= 2; number++ {
		encoder.Begin(gtid.GTID{Source: source, Number: number}, commitTime)
		encoder.AddStatement(&binlog.Statement{SQL: "DROP TABLE t", Time: commitTime})
		appendFrame(encoder.Commit(binlog.LogicalClock{SequenceNumber: number}, position))
	}
	if isRotated {
		appendFrame(encoder.EncodeRotate(position, commitTime, "binlog.000003"))
	}
	return stored, lastOffset
}

func TestLostLastFrameIsReported(t *testing.T) {
	source := gtid.Source{UUID: [16]byte{1}}
	readDirectory := func(stored []byte) (lastNumber uint64, err error) {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "binlog.000001"), stored, 0o600))
		sequence, err := OpenDirectory(t.Context(), directory, source)
		require.NoError(t, err)
		return sequence.LastNumber, sequence.WriteEvents(t.Context(), io.Discard, 1, sequence.LastNumber)
	}
	active, lastOffset := encodeCompressedFile(source, false)
	rotated, _ := encodeCompressedFile(source, true)
	for name, stored := range map[string][]byte{"intact": active, "bytes after the Rotate event": append(rotated, "stale"...)} {
		lastNumber, err := readDirectory(stored)
		require.NoError(t, err, name)
		require.EqualValues(t, 2, lastNumber, name)
	}

	corrupt := slices.Clone(active)
	corrupt[lastOffset+len(frameMagic)] ^= 1
	for name, stored := range map[string][]byte{"truncated payload": active[:len(active)-1], "truncated header": active[:lastOffset+1], "corrupt header": corrupt} {
		_, err := readDirectory(stored)
		require.ErrorIs(t, err, errUnreadableEnd, name)
	}
}
