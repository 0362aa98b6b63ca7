package stream

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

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
type fileStream struct {
	pipe   *io.PipeReader
	reader *binlog.Reader
}

func openFileStream(ctx context.Context, files *binlogfile.Sequence, remaining gtid.Set) *fileStream {
	input, output := io.Pipe()
	go func() {
		var err error
		for _, interval := range remaining.Intervals() { // There is one.
			err = files.WriteEvents(ctx, output, interval.First, interval.Last)
		}
		output.CloseWithError(err)
	}()
	return &fileStream{input, binlog.NewReader(bufio.NewReaderSize(opaqueErrorReader{input}, 256<<10), source.StreamPartSize)}
}

// opaqueErrorReader hides the type of an error, so that a short file does not count as a lost connection.
type opaqueErrorReader struct{ input io.Reader }

func (r opaqueErrorReader) Read(buffer []byte) (int, error) {
	length, err := r.input.Read(buffer)
	if err != nil {
		err = errors.New(err.Error())
	}
	return length, err
}

func (s *fileStream) Next() (*binlog.Transaction, error) { return s.reader.Next() }

func (*fileStream) SetBeforeWait(func()) {}

func (*fileStream) ServerVersion() int { return binlog.ParseServerVersion(sysvar.ServerVersion) }

func (s *fileStream) Close() { _ = s.pipe.Close() }
