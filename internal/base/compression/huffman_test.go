package compression

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCodedStreamRestoresItsContent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var stream bytes.Buffer
	var expected []byte
	writer := &codingWriter{stream: &stream, writeDuration: time.Hour}
	for _, symbolCount := range []int{16, 256, 1, 2, 40} {
		for _, size := range []int{1, 11, 300, maximumBlockSize, 1<<20 + 5} {
			content := make([]byte, size)
			for i := range content {
				content[i] = byte(random.IntN(symbolCount))
			}
			_, err := writer.Write(content)
			require.NoError(t, err)
			expected = append(expected, content...)
		}
	}
	require.Less(t, stream.Len(), len(expected)*3/4)
	actual, err := io.ReadAll(&codingReader{stream: &stream})
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))

	_, err = io.ReadAll(&codingReader{stream: bytes.NewReader(bytes.Repeat([]byte{0x7f}, blockHeaderSize))})
	require.ErrorContains(t, err, "invalid sizes")
}
