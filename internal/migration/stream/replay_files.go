package stream

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/store/statemachine"
)

// planFileReplay is planReplay for files. It finds no gap, which may follow a stop time.
func planFileReplay(ctx context.Context, files *binlogfile.Sequence, backup *statemachine.State, stop *gtid.GTID) (until gtid.Set, err error) {
	endNumber := files.LastNumber + 1
	switch {
	case stop == nil:
	case stop.Source != files.Source || stop.Number > files.LastNumber:
		err = fmt.Errorf("the binlog has no transaction %s; it ends or has a gap after %s:%d", stop, files.Source, files.LastNumber)
	default:
		endNumber, err = files.FindCommitStart(ctx, stop.Number)
	}
	return backup.ExecutedGTIDSet().Union(files.BuildSet(1, endNumber-1)), err
}

// fileStream is the transactionStream of Options.Files.
type fileStream struct{ *binlogfile.TransactionReader }

// openFileStream requires remaining to be one interval.
func openFileStream(ctx context.Context, files *binlogfile.Sequence, remaining gtid.Set) (stream *fileStream) {
	for _, interval := range remaining.Intervals() {
		stream = &fileStream{files.ReadTransactions(ctx, interval.First, interval.Last, source.StreamPartSize)}
	}
	return stream
}

func (*fileStream) SetBeforeWait(func()) {}

func (*fileStream) ServerVersion() int { return binlog.ParseServerVersion(sysvar.ServerVersion) }
