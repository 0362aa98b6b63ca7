package executor

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
)

// operatorFunc is an Operator whose Run is the function.
type operatorFunc func(emit func() error) error

func (run operatorFunc) Run(_ *expression.Context, emit func() error) error { return run(emit) }

func TestSpillStopsAtTheFreeDiskSpaceAndRemovesItsFiles(t *testing.T) {
	const otherSpillSize = math.MaxInt64 / 2
	pool := &expression.MemoryPool{Limit: 2 << 20, SpillDirectory: t.TempDir()}
	ctx := &expression.Context{Context: t.Context(), State: &expression.State{Memory: expression.MemoryAccount{Pool: pool}}}
	ctx.AllocateRegisters(1)
	listFiles := func() []os.DirEntry {
		entries, err := os.ReadDir(pool.SpillDirectory)
		require.NoError(t, err)
		return entries
	}
	input := operatorFunc(func(emit func() error) error {
		emitRows := func() (err error) {
			for i := int64(0); i < 20_000 && err == nil; i++ {
				ctx.Registers[0] = i
				err = emit()
			}
			return err
		}
		require.NoError(t, emitRows())
		require.NotEmpty(t, listFiles())
		pool.SpillQuota.Add(otherSpillSize)
		return emitRows()
	})

	err := RunBuffered(ctx, input, expression.ColumnSet{0}, func() error { return nil })
	require.True(t, sqlerror.HasNumber(err, 1114), "actual error: %v", err)
	require.Empty(t, listFiles())
	require.EqualValues(t, otherSpillSize, pool.SpillQuota.Add(0))
}
