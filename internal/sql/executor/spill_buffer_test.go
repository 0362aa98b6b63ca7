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
	for index, size := range []int{100, maxUnspilledSize, 1, 1 << 20} {
		_, err := io.MultiWriter(buffer, &expected).Write(bytes.Repeat([]byte{byte(index)}, size))
		require.NoError(t, err)
		actual, err := io.ReadAll(buffer.NewReader())
		require.NoError(t, err)
		require.Equal(t, expected.Bytes(), actual)
	}
	const otherSpillSize int64 = 1 << 60
	pool.SpillQuota.Add(otherSpillSize)
	_, err := buffer.Write(make([]byte, 1<<20))
	require.True(t, sqlerror.HasNumber(err, sqlerror.TableFull), "expected error 1114, actual %v", err)
	buffer.Close()
	require.Zero(t, pool.SpillQuota.Add(-otherSpillSize))
	files, err := os.ReadDir(pool.SpillDirectory)
	require.NoError(t, err)
	require.Empty(t, files)
}
