package wire

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func compressPackets(t *testing.T, payloads ...[]byte) []byte {
	var link bytes.Buffer
	_, writer := StartCompression(nil, NewWriter(&link))
	for _, payload := range payloads {
		require.NoError(t, writer.WritePacket(payload))
		require.NoError(t, writer.Flush())
	}
	return link.Bytes()
}

func openCompressedReader(frames []byte) *Reader {
	reader, _ := StartCompression(NewReader(bytes.NewReader(frames)), NewWriter(nil))
	return reader
}

func TestCompressedPacketsKeepTheirContent(t *testing.T) {
	incompressible := make([]byte, 2*maxCompressedInputSize)
	_, _ = rand.Read(incompressible)
	payloads := [][]byte{{}, []byte("short"), incompressible, make([]byte, maxFragmentSize+10)}
	frames := compressPackets(t, payloads...)
	require.Less(t, len(frames), 2*len(incompressible))
	reader := openCompressedReader(frames)
	for _, expected := range payloads {
		actual, err := reader.ReadPacket(2 * maxFragmentSize)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "payload of %d bytes", len(expected))
	}
}

func TestCorruptCompressedFrameIsRejected(t *testing.T) {
	const frameSizeOffset, decodedSizeOffset = 0, 4
	frames := compressPackets(t, make([]byte, 200), make([]byte, 200))
	for _, change := range [][2]int{{decodedSizeOffset, 1}, {decodedSizeOffset, -1}, {frameSizeOffset, 1}, {frameSizeOffset, -1}, {compressedHeaderSize, 1}} {
		corrupt := slices.Clone(frames)
		corrupt[change[0]] += byte(change[1])
		_, err := openCompressedReader(corrupt).ReadPacket(maxFragmentSize)
		require.ErrorIs(t, err, ErrCorruptFrame, "offset and increment %v", change)
	}
}
