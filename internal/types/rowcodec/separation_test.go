package rowcodec_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

func joinRow(prefix, stored, largeCells []byte) ([]byte, error) {
	return rowcodec.AppendJoinedRow(prefix, stored, func(dst []byte) ([]byte, error) { return append(dst, largeCells...), nil })
}

func TestSeparatedRowIsJoinedToTheSameBytes(t *testing.T) {
	random, separatedCount := rand.New(rand.NewPCG(5, 5)), 0
	var parsed rowcodec.SeparableRow
	for range 1000 {
		table := &catalog.Table{Columns: make([]catalog.Column, []int{1, 3, 6, 200}[random.IntN(4)])}
		var row, expectedOutline rowcodec.Row
		for range table.Columns {
			value := bytes.Repeat([]byte{byte(random.Uint32())}, []int{0, 0, 8, 200, 1023, 1024, 3000}[random.IntN(7)])
			row, expectedOutline = append(row, value), append(expectedOutline, value)
			if len(value) >= rowcodec.MinLargeCellSize {
				expectedOutline[len(row)-1] = nil
			}
		}
		encoded := rowcodec.AppendRow(nil, table, row)
		isSeparable := parsed.Parse(encoded)
		require.Equal(t, isSeparable, rowcodec.IsSeparable(encoded))
		if compressed, isCompressed := rowcodec.CompressRow(nil, encoded); isCompressed {
			require.Equal(t, isSeparable, rowcodec.IsSeparable(compressed))
		}
		if !isSeparable {
			continue
		}
		separatedCount++
		stored, largeCells := parsed.AppendSeparatedRow(nil), parsed.AppendLargeCells(nil)
		outline, err := rowcodec.GetOutline(stored)
		require.NoError(t, err)
		require.Equal(t, rowcodec.AppendRow(nil, table, expectedOutline), outline)
		joined, err := joinRow([]byte("prefix"), stored, largeCells)
		require.NoError(t, err)
		require.True(t, bytes.Equal(append([]byte("prefix"), encoded...), joined))

		largeCells[len(largeCells)-1]++
		for _, wrongCells := range [][]byte{nil, largeCells} {
			_, err = joinRow(nil, stored, wrongCells)
			require.ErrorIs(t, err, rowcodec.ErrCorruptRow)
		}
		largeCells[len(largeCells)-1]--
		stored[7+random.IntN(min(len(stored)-7, 12))] = byte(random.Uint32())
		require.NotPanics(t, func() { _, _ = joinRow(nil, stored, largeCells) })
	}
	require.Greater(t, separatedCount, 300)
}
