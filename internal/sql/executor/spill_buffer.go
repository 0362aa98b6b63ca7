package executor

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/transload/transload/internal/base/tempfile"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
)

// maxUnspilledSize bounds the memory of a SpillBuffer.
const maxUnspilledSize = 16 << 10

// SpillBuffer is a temporary file that counts among the spills of a pool.
type SpillBuffer struct{ *tempfile.File }

// NewSpillBuffer returns an empty buffer, which stays in memory up to maxUnspilledSize.
func NewSpillBuffer(pool *expression.MemoryPool) *SpillBuffer {
	return newSpillFile(pool, "buffer-", maxUnspilledSize)
}

func newSpillFile(pool *expression.MemoryPool, namePrefix string, bufferSize int) *SpillBuffer {
	return &SpillBuffer{tempfile.New(filepath.Join(pool.SpillDirectory, namePrefix+rand.Text()), bufferSize, &pool.SpillQuota)}
}

func (b *SpillBuffer) Write(data []byte) (int, error) {
	writtenSize, err := b.File.Write(data)
	return writtenSize, convertQuotaError(err)
}

func convertQuotaError(err error) error {
	if exhausted, isExhausted := errors.AsType[tempfile.QuotaError](err); isExhausted {
		return fmt.Errorf("%w: %w", sqlerror.New(sqlerror.TableFull,
			"The temporary table is full: cursors, sorting and grouping may use half of the free disk space, and %d bytes remain", exhausted.AvailableBytes), err)
	}
	return err
}
