package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/base/tempfile"
	"github.com/transload/transload/internal/mysql/binlog"
)

const (
	// A segment ends with the first commit that takes it beyond targetSegmentSize before compression.
	targetSegmentSize = 32 << 20
	// maxSegmentCount bounds the work that a failure discards, since a head and the progress follow that many segments.
	maxSegmentCount     = 32
	parallelUploadCount = 4
)

var errRoundComplete = errors.New("the last segment before the head is complete")

// segmentWriter is the binlogserver.Replica that cuts a stream into segments and uploads them.
// A commit has any size, so each segment is compressed into a temporary file.
type segmentWriter struct {
	ctx               context.Context
	store             objectstore.Store
	spillDirectory    string
	uploads           *errgroup.Group
	encoder           *zstd.Encoder
	formatDescription []byte
	target            head
	segmentCount      int

	// file holds size bytes of the segment current. It is nil between segments.
	file    *tempfile.File
	current segmentID
	size    int
}

func newSegmentWriter(ctx context.Context, store objectstore.Store, spillDirectory string, empty segmentID, target head) (*segmentWriter, error) {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(parallelUploadCount)
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	return &segmentWriter{ctx: ctx, store: store, spillDirectory: spillDirectory, uploads: uploads, encoder: encoder, current: empty, target: target}, err
}

func (*segmentWriter) GetUser() string { return "" }

func (*segmentWriter) GetUserVariable(name string) (string, bool) {
	return "CRC32", name == "source_binlog_checksum"
}

func (*segmentWriter) Flush() error { return nil }

func (w *segmentWriter) WriteEvent(event []byte) error {
	switch header := binlog.ParseHeader(event); header.Type {
	case binlog.EventFormatDescription:
		w.formatDescription = bytes.Clone(event)
		return nil
	case binlog.EventRotate, binlog.EventPreviousGTIDs, binlog.EventHeartbeat, binlog.EventHeartbeatV2:
		return nil
	case binlog.EventGTID:
		body, err := binlog.VerifyChecksum(event)
		if err != nil {
			return err
		}
		start, err := binlog.ParseGTIDEvent(header, body)
		if err == nil {
			err = w.startTransaction(start)
		}
		if err != nil {
			return err
		}
	}
	w.size += len(event)
	_, err := w.encoder.Write(event)
	return err
}

func (w *segmentWriter) startTransaction(start binlog.GTIDEvent) (err error) {
	switch {
	case start.GTID.Number != w.current.lastNumber+1:
		return fmt.Errorf("expected GTID number %d in the binlog, got %s", w.current.lastNumber+1, start.GTID)
	case start.GTID.Number > w.target.LastNumber:
		return errRoundComplete
	case start.FollowsSource:
		return errUnloggedChange
	case w.size < targetSegmentSize || start.ContinuesCommit:
	case w.segmentCount == maxSegmentCount:
		w.target.LastNumber, w.target.Time = w.current.lastNumber, start.CommitTime.UTC()
		return errRoundComplete
	default:
		if err := w.uploadSegment(); err != nil {
			return err
		}
	}
	if w.current.lastNumber++; w.file != nil {
		return nil
	}
	w.file = tempfile.New(filepath.Join(w.spillDirectory, "archive-"+rand.Text()), tempfile.DefaultBufferSize, nil)
	w.segmentCount++
	w.encoder.Reset(w.file)
	_, err = w.encoder.Write(append([]byte(binlog.FileMagic), w.formatDescription...))
	return err
}

func (w *segmentWriter) uploadSegment() error {
	if err := cmp.Or(w.ctx.Err(), w.encoder.Close()); err != nil {
		return err
	}
	file, name := w.file, w.current.formatName()
	w.file, w.size, w.current.firstNumber = nil, 0, w.current.lastNumber+1
	w.uploads.Go(func() error {
		defer file.Close()
		return objectstore.Retry(w.ctx, func() error { return w.store.Put(w.ctx, name, file.NewReader(), file.Size()) })
	})
	return nil
}

// finishUploads takes the result of the stream, and returns the head of the stored segments.
func (w *segmentWriter) finishUploads(err error) (head, error) {
	switch {
	case err != nil && !errors.Is(err, errRoundComplete):
	case w.current.lastNumber != w.target.LastNumber:
		err = fmt.Errorf("the binlog ends at GTID number %d, before %d", w.current.lastNumber, w.target.LastNumber)
	default:
		err = w.uploadSegment()
	}
	if w.file != nil {
		w.file.Close()
	}
	return w.target, cmp.Or(w.uploads.Wait(), err)
}
