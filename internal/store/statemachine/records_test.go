package statemachine

import (
	"fmt"
	"maps"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/logentry"
)

func advanceWithRecords(t testing.TB, state *State, writes ...logentry.RecordWrite) *State {
	next, err := state.Advance(&logentry.Transaction{Records: writes})
	require.NoError(t, err)
	return next
}

func newStateWithRecords(t testing.TB, recordCount int) *State {
	writes := make([]logentry.RecordWrite, recordCount)
	for index := range writes {
		writes[index] = logentry.RecordWrite{Name: fmt.Sprintf("table/%06d", index), Value: []byte("old")}
	}
	return advanceWithRecords(t, &State{}, writes...)
}

func TestRecordWritesLeaveOtherStatesUnchanged(t *testing.T) {
	base := newStateWithRecords(t, 1000)
	expected := maps.Collect(base.ScanRecords(""))
	updated := advanceWithRecords(t, base, logentry.RecordWrite{Name: "table/000500", Value: []byte{}})
	deleted := advanceWithRecords(t, base, logentry.RecordWrite{Name: "table/000500"})
	require.Equal(t, expected, maps.Collect(base.ScanRecords("")))
	require.Equal(t, []byte{}, updated.Record("table/000500"))
	require.Nil(t, deleted.Record("table/000500"))
	require.Len(t, maps.Collect(deleted.ScanRecords("table/0005")), 99)
}

func TestRecordWriteDoesNotCopyAllRecords(t *testing.T) {
	const recordCount, writeCount, maxBytesPerWrite = 40_000, 1000, 32 << 10
	state := newStateWithRecords(t, recordCount)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range writeCount {
		state = advanceWithRecords(t, state, logentry.RecordWrite{Name: "table/020000", Value: []byte("new")})
	}
	runtime.ReadMemStats(&after)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/writeCount, uint64(maxBytesPerWrite))
}

func BenchmarkRecordWrite(b *testing.B) {
	for _, recordCount := range []int{10, 2000, 40_000} {
		b.Run(fmt.Sprint(recordCount), func(b *testing.B) {
			state := newStateWithRecords(b, recordCount)
			b.ReportAllocs()
			for b.Loop() {
				state = advanceWithRecords(b, state, logentry.RecordWrite{Name: "table/000005", Value: []byte("new")})
			}
		})
	}
}
