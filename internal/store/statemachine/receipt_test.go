package statemachine_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func TestDeletedOrReplacedReceiptIsNotReportedAsAbsent(t *testing.T) {
	fs := vfs.NewMem()
	machine := openMachine(t, fs, statemachine.Options{})
	defer func() { require.NoError(t, machine.Close()) }()
	now := time.Unix(1_800_000_000, 0)
	commit := func(series, sequence uint64, elapsed time.Duration) logentry.CommitID {
		now = now.Add(elapsed)
		id := logentry.CommitID{StartIndex: machine.State().AppliedIndex, Series: series, Sequence: sequence}
		header, err := logentry.AppendHeader([]byte{logentry.NewestFormatVersion},
			&logentry.Transaction{CommitTime: now, Receipt: logentry.Receipt{Series: series, Sequence: sequence, Response: []byte(id.String())}})
		require.NoError(t, err)
		require.NoError(t, machine.Apply([]logentry.Entry{{Index: id.StartIndex + 1, Term: 1, Data: logentry.AppendBody(header, nil, nil)}}))
		require.NoError(t, machine.Close())
		machine = openMachine(t, fs, statemachine.Options{})
		return id
	}
	requireLookup := func(id logentry.CommitID, isExpected bool, expectedErr error) {
		t.Helper()
		view := machine.View()
		defer view.Close()
		receipt, err := view.FindReceipt(id)
		require.ErrorIs(t, err, expectedErr)
		require.Equal(t, isExpected, receipt != nil && string(receipt.Response) == id.String())
	}
	first := commit(1, 1, 0)
	replaced := commit(2, 1, 0)
	last := commit(2, 2, statemachine.ReceiptRetention-time.Second)
	commit(3, 1, time.Second)
	next := commit(4, 1, statemachine.ReceiptRetention-time.Second)
	requireLookup(first, true, nil)
	requireLookup(last, true, nil)
	requireLookup(replaced, false, statemachine.ErrReceiptExpired)
	requireLookup(logentry.CommitID{StartIndex: last.StartIndex, Series: 2, Sequence: 3}, false, nil)

	commit(5, 1, -time.Hour) // The next leader's clock is wrong.
	requireLookup(last, false, statemachine.ErrReceiptExpired)
	requireLookup(next, true, nil)
	requireLookup(logentry.CommitID{StartIndex: next.StartIndex, Series: 9, Sequence: 1}, false, nil)
}
