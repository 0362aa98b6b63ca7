package stream

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
)

// callbackWriter calls itself for each write.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

func TestRelayWriterReturnsWhileTransactionsArrive(t *testing.T) {
	queue, id := &relayQueue{}, gtid.GTID{Source: gtid.Source{UUID: [16]byte{1}}}
	receiveTransaction := func() {
		if id.Number++; id.Number < 10 {
			queue.add(&binlog.Transaction{GTIDEvent: binlog.GTIDEvent{GTID: id}})
		}
	}
	// The writer logs each segment.
	logger := slog.New(slog.NewTextHandler(callbackWriter(receiveTransaction), &slog.HandlerOptions{Level: slog.LevelDebug}))
	writer := &relayWriter{Follower: New(committest.Start(t).WaitForEpoch(t), Options{Logger: logger}), queue: queue}
	receiveTransaction()
	require.NoError(t, writer.writeSegments(t.Context()))
	require.Equal(t, uint64(1), writer.written.Count())
}

func TestRelayStreamSplitsAJoinedTransaction(t *testing.T) {
	// The format is that of binlog.AppendRowsEvents. The table d.t has one INT.
	tableMap := []byte("\x01d\x00\x01t\x00\x01\x03\x00\x00")
	stored := wire.AppendString(wire.AppendString([]byte{1, 0, 0, 0, 0}, tableMap), make([]byte, source.StreamPartSize/2))
	events, err := binlog.DecodeRowsEvents(binary.LittleEndian.AppendUint32(stored, crc32.ChecksumIEEE(stored)))
	require.NoError(t, err)
	id := gtid.GTID{Source: gtid.Source{UUID: [16]byte{1}}, Number: 2}
	encoded, err := binlog.EncodeTransactions([]*binlog.Transaction{
		{GTIDEvent: binlog.GTIDEvent{GTID: id}, RowsEvents: slices.Repeat(events, 5), Size: 5 * events[0].Size(), JoinedCount: 1},
	})
	require.NoError(t, err)

	// The second segment overlaps the first.
	stream := &relayStream{segments: []relaySegment{{Transactions: encoded}, {Transactions: encoded}}}
	for index, eventCount := range []int{2, 2, 1} {
		part, err := stream.Next()
		require.NoError(t, err)
		require.Len(t, part.RowsEvents, eventCount)
		require.Equal(t, eventCount*events[0].Size(), part.Size)
		require.Equal(t, []bool{index > 0, index < 2, index == 2}, []bool{part.IsContinuation, part.HasMore, part.JoinedCount == 1})
	}
	_, err = stream.Next()
	require.ErrorIs(t, err, source.ErrEndOfReceived)
}

func TestRelayWriterKeepsUnappliedSegmentsOfItsPredecessor(t *testing.T) {
	epoch := committest.Start(t).WaitForEpoch(t)
	relayTransactions := func(count uint64) *relayWriter {
		writer := &relayWriter{Follower: New(epoch, Options{Logger: slog.New(slog.DiscardHandler)}), queue: &relayQueue{}}
		for index := range count {
			writer.queue.add(&binlog.Transaction{GTIDEvent: binlog.GTIDEvent{GTID: gtid.GTID{Source: gtid.Source{UUID: [16]byte{1}}, Number: index + 1}}})
		}
		require.NoError(t, writer.writeSegments(t.Context()))
		return writer
	}
	relayTransactions(2)
	successor := relayTransactions(1)
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{ResetGTIDs: &successor.written}))
	ctx, cancel := context.WithTimeout(t.Context(), 3*relayInterval)
	defer cancel()
	successor.run(ctx)
	require.True(t, HasRelayedTransactions(epoch.Machine().State(), ""))
}
