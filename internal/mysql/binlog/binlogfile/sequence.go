// Package binlogfile stores a binlog file plain or compressed, and reads a cluster's binlog from copies of its files, without a server.
package binlogfile

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

const (
	bufferSize   = 256 << 10
	maxEventSize = 1 << 30
)

// errScanComplete ends a scan before the end of its file.
var errScanComplete = errors.New("the scan is complete")

// Target names the first transaction that a replay omits. The zero value omits none.
type Target struct {
	StopGTID *gtid.GTID
	// StopTime selects the first transaction whose commit time is not earlier.
	StopTime time.Time
}

// File is a binlog file that must hold the GTID numbers from FirstNumber through LastNumber.
type File struct {
	Name                    string
	FirstNumber, LastNumber uint64
}

// Sequence is the binlog of one server UUID. Its files may overlap, and a reader fails at a gap between them.
type Sequence struct {
	Source gtid.Source
	// Files are sorted by FirstNumber.
	Files    []File
	OpenFile func(ctx context.Context, name string) (io.ReadCloser, error)
	// LastNumber is the last transaction, even if its file is missing.
	LastNumber uint64
	// EndTime, unless it is zero, precedes every commit after LastNumber.
	EndTime time.Time
}

// visitor gets an event, which is valid only during the call. start is nil unless it is a GTID event.
type visitor func(event []byte, start *binlog.GTIDEvent) error

// scanFile visits the events of a file after it has verified their checksums. It fails if the file ends inside a transaction.
func (s Sequence) scanFile(ctx context.Context, name string, visit visitor) error {
	content, err := s.OpenFile(ctx, name)
	if err != nil {
		return err
	}
	defer content.Close()
	input := bufio.NewReaderSize(content, bufferSize)
	event := make([]byte, len(binlog.FileMagic))
	if _, err := io.ReadFull(input, event); err != nil {
		return err
	} else if string(event) != binlog.FileMagic {
		return errors.New("it is not a binlog file")
	}
	for unreadSize, isRotated := int64(0), false; ctx.Err() == nil; unreadSize -= int64(len(event)) {
		// Nothing is lost after a Rotate event. The rest of a frame from before a crash may follow it.
		if _, err := input.Peek(1); (err == io.EOF || isRotated && errors.Is(err, errUnreadableEnd)) && unreadSize <= 0 {
			return nil
		}
		header, body, err := binlog.ReadVerifiedEvent(input, &event, min(max(unreadSize, bufferSize), maxEventSize))
		if err != nil {
			return err
		}
		var start *binlog.GTIDEvent
		if isRotated = header.Type == binlog.EventRotate; header.Type == binlog.EventGTID {
			parsed, err := binlog.ParseGTIDEvent(header, body)
			if err != nil {
				return err
			}
			if unreadSize > 0 {
				return fmt.Errorf("the transaction before %s lacks %d bytes", parsed.GTID, unreadSize)
			}
			start, unreadSize = &parsed, int64(parsed.Length)
		}
		if err := visit(event, start); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// scanRange visits the format descriptions, and once each event of the transactions from nextNumber through lastNumber.
func (s Sequence) scanRange(ctx context.Context, nextNumber, lastNumber uint64, visit visitor) error {
	for _, file := range s.Files {
		if nextNumber > lastNumber || file.LastNumber < nextNumber {
			continue
		}
		if file.FirstNumber > nextNumber {
			return fmt.Errorf("the file with %s is missing before %s", s.BuildSet(nextNumber, file.FirstNumber-1), file.Name)
		}
		number := file.FirstNumber - 1
		err := s.scanFile(ctx, file.Name, func(event []byte, start *binlog.GTIDEvent) error {
			if start != nil {
				if number++; number > min(lastNumber, file.LastNumber) {
					return errScanComplete
				}
				if expected := (gtid.GTID{Source: s.Source, Number: number}); start.GTID != expected {
					return fmt.Errorf("expected transaction %s, got %s", expected, start.GTID)
				}
			}
			if number < nextNumber && binlog.ParseHeader(event).Type != binlog.EventFormatDescription {
				return nil
			}
			return visit(event, start)
		})
		if err != nil && !errors.Is(err, errScanComplete) {
			return fmt.Errorf("read %s at transaction %s: %w", file.Name, gtid.GTID{Source: s.Source, Number: max(number, file.FirstNumber)}, err)
		}
		if number < min(lastNumber, file.LastNumber) {
			return fmt.Errorf("the file with %s is missing after %s", s.BuildSet(number+1, file.LastNumber), file.Name)
		}
		nextNumber = file.LastNumber + 1
	}
	if nextNumber <= lastNumber {
		return fmt.Errorf("the file with %s is missing", s.BuildSet(nextNumber, lastNumber))
	}
	return nil
}

// BuildSet returns the GTIDs from firstNumber through lastNumber.
func (s Sequence) BuildSet(firstNumber, lastNumber uint64) (set gtid.Set) {
	if firstNumber <= lastNumber {
		set.AddInterval(s.Source, gtid.Interval{First: firstNumber, Last: lastNumber})
	}
	return set
}

// WriteEvents writes the transactions from firstNumber through lastNumber, as the content of a binlog file after its magic number.
// It writes the events before a failure too.
func (s Sequence) WriteEvents(ctx context.Context, output io.Writer, firstNumber, lastNumber uint64) error {
	buffered := bufio.NewWriterSize(output, bufferSize)
	err := s.scanRange(ctx, firstNumber, lastNumber, func(event []byte, _ *binlog.GTIDEvent) error {
		_, err := buffered.Write(event)
		return err
	})
	return cmp.Or(err, buffered.Flush())
}

// FindCommitStart returns the first GTID number of the commit that has number. No commit spans two files.
func (s Sequence) FindCommitStart(ctx context.Context, number uint64) (firstNumber uint64, err error) {
	index := slices.IndexFunc(s.Files, func(file File) bool { return file.FirstNumber < number && number <= file.LastNumber })
	if index < 0 {
		return number, nil // It starts a file, or follows one or a gap.
	}
	isFound := false
	err = s.scanRange(ctx, s.Files[index].FirstNumber, number, func(_ []byte, start *binlog.GTIDEvent) error {
		if start != nil && !start.ContinuesCommit {
			firstNumber = start.GTID.Number
		}
		if isFound = start != nil && (start.GTID.Number == number || start.IsContinued && start.GTID.Number+1 == number); isFound {
			return errScanComplete
		}
		return nil
	})
	if isFound { // The file may lack the transaction itself.
		return firstNumber, nil
	}
	return 0, err
}
