package executor

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
)

func TestSpillBufferReleasesItsDiskSpace(t *testing.T) {
	pool := &expression.MemoryPool{SpillDirectory: t.TempDir()}
	buffer := NewSpillBuffer(pool)
	var expected bytes.Buffer
	for index, size := range []int{100, maxUnspilledSize, 1, 2 * spillChargeSize} {
		_, err := io.MultiWriter(buffer, &expected).Write(bytes.Repeat([]byte{byte(index)}, size))
		require.NoError(t, err)
		actual, err := io.ReadAll(buffer.NewReader())
		require.NoError(t, err)
		require.Equal(t, expected.Bytes(), actual)
	}
	const otherSpillSize int64 = 1 << 60
	pool.AddSpilledBytes(otherSpillSize)
	_, err := buffer.Write(make([]byte, 2*spillChargeSize))
	require.True(t, sqlerror.HasNumber(err, sqlerror.TableFull), "expected error 1114, actual %v", err)
	buffer.Close()
	require.Zero(t, pool.AddSpilledBytes(-otherSpillSize))
	files, err := os.ReadDir(pool.SpillDirectory)
	require.NoError(t, err)
	require.Empty(t, files)
}
