package scan

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeRowsAreProcessedInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := newRowMemory(100 * rowCopyCount)
		useTogether := func(firstRowBytes, secondRowBytes float64) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return memory.use(ctx, firstRowBytes, func() error { return memory.use(ctx, secondRowBytes, func() error { return nil }) })
		}
		require.ErrorIs(t, useTogether(50, 51), context.DeadlineExceeded)
		require.NoError(t, useTogether(50, 50))
		require.NoError(t, useTogether(1000, 0), "a row that exceeds the budget")
	})
}
