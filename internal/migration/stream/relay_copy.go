package stream

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A relayQueue omits what exceeds maxRelayBytes. If such a transaction waits, a second connection reads it again, and replicates it
// in chunks, which the members keep on disk. That copy is a segment of the relay log. At most one exists.
//
// The chunks concatenate to a gob stream of byte slices. Each is one part, as the source has sent it, from binlog.EncodeTransactions.

const (
	// relayCopyRecordName holds a relaySegment without Transactions. Its End is empty until all chunks are committed.
	relayCopyRecordName = "migration/relay_copy"
	// relayCopyIndexID is the prefix of the chunks. A catalog assigns IDs from 1.
	relayCopyIndexID = 0
	relayChunkSize   = 4 << 20
	// A copy needs minRelayCopySpace and relayCopySpaceFactor times its size. The Raft log keeps the chunks even after their deletion,
	// and the stream must still find the space to apply the transactions.
	minRelayCopySpace    = 512 << 20
	relayCopySpaceFactor = 10
	// relayCopyRetryDelay doubles with each consecutive failure, because a copy that does not fit on the disks may be read almost whole.
	relayCopyRetryDelay = 10 * time.Second
)

var errRelayCopyObsolete = errors.New("the copied transactions are applied")

func formatRelayChunkKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(rowcodec.IndexPrefix(relayCopyIndexID), index)
}

func addRelayCopyDeletion(transaction *logentry.Transaction) {
	start, end := rowcodec.IndexBounds(relayCopyIndexID)
	transaction.DeleteSpans = append(transaction.DeleteSpans, logentry.Span{Start: start, End: end})
	transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: relayCopyRecordName})
}

// updateCopy deletes a copy that is applied or incomplete, or else makes one if an omitted transaction waits.
func (w *relayWriter) updateCopy(ctx context.Context, state *statemachine.State) error {
	applied := state.SourceGTIDSet()
	if state.Record(relayCopyRecordName) != nil {
		if segment, err := readRelaySegment(state, relayCopyRecordName); err == nil && !applied.ContainsSet(segment.end) {
			return nil
		}
		var deletion logentry.Transaction
		addRelayCopyDeletion(&deletion)
		return w.epoch.Commit(ctx, &deletion)
	}
	base := applied.Union(w.written)
	last, isWaiting := w.queue.findWaitingOmission(base)
	if !isWaiting || time.Now().Before(w.nextCopyTime) {
		return nil
	}
	err := w.writeCopy(ctx, base, last)
	if err == nil || errors.Is(err, errRelayCopyObsolete) {
		w.copyRetryDelay = 0
		return nil
	}
	w.copyRetryDelay = min(max(2*w.copyRetryDelay, relayCopyRetryDelay), time.Hour)
	w.nextCopyTime = time.Now().Add(w.copyRetryDelay)
	return err
}

// writeCopy replicates the transactions after base, up to the end of the commit of last.
func (w *relayWriter) writeCopy(ctx context.Context, base gtid.Set, last relayEntry) error {
	if err := w.epoch.CheckSpace(true, minRelayCopySpace); err != nil {
		return err
	}
	// Only a first read gives the size: the binlog of MySQL 5.7 lacks it, and a compressed one understates it.
	if _, err := w.copyParts(ctx, &relaySpaceChecker{epoch: w.epoch, lastGTID: last.id}, base, last); err != nil {
		return err
	}
	segment := w.template
	marker, err := segment.encodeRecord(relayCopyRecordName)
	if err != nil {
		return err
	}
	if err := w.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{marker}}); err != nil {
		return err
	}
	chunks := &relayChunkWriter{ctx: ctx, epoch: w.epoch, lastGTID: last.id, conditions: logentry.Conditions{Records: []logentry.RecordWrite{marker}}}
	output := bufio.NewWriterSize(chunks, relayChunkSize)
	end, err := w.copyParts(ctx, output, base, last)
	if err != nil {
		return err
	}
	if err := output.Flush(); err != nil {
		return err
	}
	segment.Base, segment.End, segment.ChunkCount = base.String(), end.String(), chunks.count
	record, err := segment.encodeRecord(relayCopyRecordName)
	if err != nil {
		return err
	}
	if err := w.epoch.Commit(ctx, &logentry.Transaction{Conditions: chunks.conditions, Records: []logentry.RecordWrite{record}}); err != nil {
		return err
	}
	w.options.Logger.Debug("replicated received transactions", "gtid_set", segment.End)
	w.written = end
	return nil
}

// copyParts returns base with the GTIDs of the parts that it has written to output.
func (w *relayWriter) copyParts(ctx context.Context, output io.Writer, base gtid.Set, last relayEntry) (end gtid.Set, err error) {
	stream, err := source.OpenBinlogStream(ctx, w.options.Source, base)
	if err != nil {
		return end, err
	}
	defer stream.Close()
	encoder := gob.NewEncoder(output)
	end, known := base.Clone(), w.options.Progress.GetKnownGTIDSet()
	for {
		part, err := stream.Next()
		if err != nil {
			return end, err
		}
		if part.Kind == binlog.KindHeartbeat && !part.IsIdle {
			continue
		}
		// The source may have been restored or reset since it sent last.
		if part.Kind == binlog.KindHeartbeat || !end.Contains(last.id) && !known.Contains(part.GTID) ||
			part.GTID == last.id && w.template.IsMySQL && part.Digest != last.digest {
			return end, fmt.Errorf("the source has not sent transaction %s again", last.id)
		}
		encoded, err := binlog.EncodeTransactions([]*binlog.Transaction{part})
		if err != nil {
			return end, err
		}
		if err := encoder.Encode(encoded); err != nil {
			return end, err
		}
		if !part.HasMore {
			if end.Add(part.GTID); !part.IsContinued && end.Contains(last.id) {
				return end, nil
			}
		}
	}
}

// relaySpaceChecker discards what it is given. It fails once lastGTID is applied, or a copy of that size would not fit.
type relaySpaceChecker struct {
	epoch    *commit.Epoch
	lastGTID gtid.GTID
	size     int64
}

func (c *relaySpaceChecker) Write(data []byte) (int, error) {
	if c.size += int64(len(data)); c.epoch.State().SourceGTIDSet().Contains(c.lastGTID) {
		return 0, errRelayCopyObsolete
	}
	return len(data), c.epoch.CheckSpace(true, minRelayCopySpace+relayCopySpaceFactor*c.size)
}

// relayChunkWriter commits what it is given as chunks, until lastGTID is applied.
type relayChunkWriter struct {
	ctx      context.Context
	epoch    *commit.Epoch
	lastGTID gtid.GTID
	// conditions keep a chunk from following the deletion of the copy.
	conditions logentry.Conditions
	count      uint64
}

func (w *relayChunkWriter) Write(data []byte) (writtenSize int, err error) {
	for chunk := range slices.Chunk(data, relayChunkSize) {
		if err := w.commitChunk(chunk); err != nil {
			return writtenSize, err
		}
		w.count, writtenSize = w.count+1, writtenSize+len(chunk)
	}
	return writtenSize, nil
}

func (w *relayChunkWriter) commitChunk(chunk []byte) error {
	if w.epoch.State().SourceGTIDSet().Contains(w.lastGTID) {
		return errRelayCopyObsolete
	}
	if err := w.epoch.CheckSpace(true, minRelayCopySpace); err != nil {
		return err
	}
	// Commit waits for disk space, which only the deletion of the earlier chunks may provide.
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	return w.epoch.Commit(ctx, &logentry.Transaction{Conditions: w.conditions, Writes: []logentry.Write{{Key: formatRelayChunkKey(w.count), Value: chunk}}})
}

// relayChunkReader concatenates the first count chunks.
type relayChunkReader struct {
	machine      *statemachine.Machine
	index, count uint64
	unread       []byte
}

func (r *relayChunkReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.index == r.count {
			return 0, io.EOF
		}
		view := r.machine.View()
		defer view.Close()
		chunk, isFound, err := view.Get(nil, formatRelayChunkKey(r.index))
		if err != nil || !isFound {
			return 0, cmp.Or(err, fmt.Errorf("chunk %d of the relay log is deleted: %w", r.index, source.ErrRetry))
		}
		r.index, r.unread = r.index+1, chunk
	}
	size := copy(destination, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}
