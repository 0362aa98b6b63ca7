package binlogfile

import (
	"bufio"
	"context"
	"errors"
	"io"

	"github.com/transload/transload/internal/mysql/binlog"
)

const (
	parallelFileCount = 4
	// A file's read-ahead is maxQueuedChunkCount chunks of about bufferSize bytes, which covers a segment of an archive.
	maxQueuedChunkCount = 144
)

// TransactionReader returns the transactions of a Sequence in order. It fetches, decompresses, verifies and parses several files at once.
type TransactionReader struct {
	ctx      context.Context
	cancel   context.CancelFunc
	partSize int
	// remaining has the files of the transactions from nextNumber through lastNumber, which no element of files covers.
	remaining              Sequence
	nextNumber, lastNumber uint64
	files                  []*fileReader
	chunk                  []*binlog.Transaction
}

// ReadTransactions returns a reader of the transactions from firstNumber through lastNumber. partSize is that of binlog.NewReader.
func (s Sequence) ReadTransactions(ctx context.Context, firstNumber, lastNumber uint64, partSize int) *TransactionReader {
	ctx, cancel := context.WithCancel(ctx)
	return &TransactionReader{ctx: ctx, cancel: cancel, partSize: partSize, remaining: s, nextNumber: firstNumber, lastNumber: lastNumber}
}

// Next returns the next transaction or part, or io.EOF. It returns every transaction before a failure.
func (r *TransactionReader) Next() (*binlog.Transaction, error) {
	for len(r.chunk) == 0 {
		for r.nextNumber <= r.lastNumber && len(r.files) < parallelFileCount {
			r.startFile()
		}
		if len(r.files) == 0 {
			return nil, io.EOF
		}
		var isOpen bool
		if r.chunk, isOpen = <-r.files[0].chunks; !isOpen {
			if err := r.files[0].err; err != nil {
				return nil, err
			}
			r.files = r.files[1:]
		}
	}
	next := r.chunk[0]
	r.chunk = r.chunk[1:]
	return next, nil
}

// Close stops the read-ahead.
func (r *TransactionReader) Close() { r.cancel() }

func (r *TransactionReader) startFile() {
	for len(r.remaining.Files) > 0 && r.remaining.Files[0].LastNumber < r.nextNumber {
		r.remaining.Files = r.remaining.Files[1:]
	}
	sequence, firstNumber, lastNumber := r.remaining, r.nextNumber, r.lastNumber
	if len(sequence.Files) > 0 {
		lastNumber = min(lastNumber, sequence.Files[0].LastNumber)
	}
	file := &fileReader{chunks: make(chan []*binlog.Transaction, maxQueuedChunkCount)}
	r.files, r.nextNumber = append(r.files, file), lastNumber+1
	input, output := io.Pipe()
	go func() {
		if err := sequence.WriteEvents(r.ctx, output, firstNumber, lastNumber); err != nil {
			// The type is hidden, so that a short file counts neither as the end nor as a lost connection.
			output.CloseWithError(errors.New(err.Error()))
		}
		output.CloseWithError(io.EOF)
	}()
	go func() {
		defer close(file.chunks)
		defer input.Close()
		file.err = file.queueTransactions(r.ctx, binlog.NewReader(bufio.NewReaderSize(input, bufferSize), r.partSize))
	}()
}

// fileReader is the read-ahead of one file. err is valid once chunks is closed.
type fileReader struct {
	chunks chan []*binlog.Transaction
	err    error
}

func (f *fileReader) queueTransactions(ctx context.Context, reader *binlog.Reader) error {
	const transactionOverhead = 512
	var chunk []*binlog.Transaction
	for size := 0; ; {
		next, err := reader.Next()
		if err != nil {
			size = bufferSize
		} else if chunk, size = append(chunk, next), size+next.Size+transactionOverhead; next.Statement != nil {
			size += len(next.Statement.SQL)
		}
		// Empty chunks follow a large one, so that the channel's capacity bounds the bytes.
		for ; size >= bufferSize; chunk, size = nil, size-bufferSize {
			select {
			case f.chunks <- chunk:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF lies inside a transaction.
			return nil
		} else if err != nil {
			return err
		}
	}
}
