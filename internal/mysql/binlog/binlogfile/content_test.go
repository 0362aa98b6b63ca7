package binlogfile

import (
	"bytes"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/binlog"
)

func createFile(t *testing.T) vfs.File {
	file, err := vfs.NewMem().Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	return file
}

func TestContentEqualsAByteSliceAfterRandomWrites(t *testing.T) {
	for seed := range uint64(10) {
		random, file := rand.New(rand.NewPCG(seed, 0)), createFile(t)
		content := NewPlainContent(file)
		if seed > 1 {
			content = NewCompressedContent(file, 0)
		}
		var expected []byte
		reader := content.NewReader()
		for range 40 {
			data := bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(1<<random.IntN(20)))
			_, _ = rand.NewChaCha8([32]byte{data[0]}).Read(data[:len(data)*random.IntN(3)/2])
			position := len(expected) - random.IntN(2)*random.IntN(len(expected)+1)
			_, err := content.WriteAt(data, int64(position))
			require.NoError(t, err)
			expected = append(expected, make([]byte, max(0, position+len(data)-len(expected)))...)
			copy(expected[position:], data)
			if random.IntN(5) == 0 && content.isCompressed {
				require.NoError(t, content.Flush())
				require.NoError(t, content.PadUnusedRanges())
				content = NewCompressedContent(file, content.StoredSize())
				reader = content.NewReader()
			}
			start := random.IntN(len(expected))
			actual, err := io.ReadAll(io.NewSectionReader(reader, int64(start), 1<<30))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected[start:], actual), "seed %d", seed)
		}
	}
}

// unreadableFile fails each read that includes the byte at offset.
type unreadableFile struct {
	vfs.File
	offset int64
}

func (f unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= f.offset && f.offset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestLostHeaderCostsOneFrameAndNoRowPassesForAFrame(t *testing.T) {
	file, expected := createFile(t), make([]byte, 3*maxFrameSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	_, embedded := encodeFrame(nil, []byte("replacement"), 0, 0)
	copy(expected[maxFrameSize+20000:], embedded)
	content := NewCompressedContent(file, 0)
	_, err := content.WriteAt(expected, 0)
	require.NoError(t, err)
	require.NoError(t, content.Flush())

	reader := NewCompressedContent(unreadableFile{file, content.index[1].frame.offset + 10000}, content.StoredSize()).NewReader()
	_, err = reader.ReadAt(make([]byte, 1), maxFrameSize)
	require.ErrorIs(t, err, syscall.EIO)

	_, err = file.WriteAt([]byte{0}, content.index[1].frame.offset)
	require.NoError(t, err)
	reader = NewCompressedContent(unreadableFile{file, content.index[1].frame.offset + 10000}, content.StoredSize()).NewReader()
	actual := make([]byte, len(expected))
	byteCount, err := reader.ReadAt(actual, 0)
	require.ErrorIs(t, err, binlog.ErrCorrupt)
	require.Equal(t, maxFrameSize, byteCount)
	_, err = reader.ReadAt(actual[2*maxFrameSize:], 2*maxFrameSize)
	require.NoError(t, err)
	clear(expected[maxFrameSize : 2*maxFrameSize])
	require.True(t, bytes.Equal(expected, actual))
}
