package storage

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The reads are cached, partly cached or uncached, and some pass the end of the file.
func TestQueuedReadsEqualDirectOnes(t *testing.T) {
	const fileSize, maxReadSize = 1 << 18, 20_000
	path, content := filepath.Join(t.TempDir(), "table"), make([]byte, fileSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := vfs.Default.Open(path, vfs.RandomReadsOption)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Sync())
	var queue readQueue
	var readers sync.WaitGroup
	for seed := range uint64(16) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for i := range 50 {
				offset, size, readAt := random.Int64N(fileSize+maxReadSize), random.IntN(maxReadSize), queue.readAt
				if i%2 == 0 {
					readAt = queue.readInWorker
				}
				assert.NoError(t, unix.Fadvise(int(file.Fd()), offset+random.Int64N(maxReadSize), 0, unix.FADV_DONTNEED))
				expected, actual := make([]byte, size), make([]byte, size)
				actualCount, actualError := readAt(file, actual, offset)
				expectedCount, expectedError := file.ReadAt(expected, offset)
				assert.Equal(t, []any{expected[:expectedCount], expectedError}, []any{actual[:actualCount], actualError}, "offset %d, size %d", offset, size)
			}
		})
	}
	readers.Wait()
}
