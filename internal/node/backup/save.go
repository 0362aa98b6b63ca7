package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/objectstore"
)

const (
	// ParallelFileCount is the number of files in transfer.
	ParallelFileCount = 8
	// DefaultBytesPerSecond copies a terabyte in 40 minutes.
	DefaultBytesPerSecond = 400 << 20
)

// Source supplies the files of a new backup. Its functions are called concurrently.
type Source struct {
	// CheckFile is Exporter.CheckFile, and OpenFile returns the content of a file on the node.
	CheckFile func(context.Context, File) (string, error)
	OpenFile  func(context.Context, File) io.Reader
	// ReportFile is called once the destination has a file.
	ReportFile func(file File, isReused bool)
	// BytesPerSecond limits the copies, unless it is zero.
	BytesPerSecond int64
}

// Destination stores the files of a new backup, which have checksums. Its methods are called concurrently.
type Destination interface {
	// ReuseFile reports whether the destination has obtained the file without a copy.
	ReuseFile(context.Context, File) bool
	PutFile(context.Context, File, io.Reader) error
}

// CopyFiles copies the files of manifest to destination, and returns manifest with all checksums.
func (s Source) CopyFiles(ctx context.Context, manifest Manifest, destination Destination) (_ Manifest, err error) {
	limiter := rate.NewLimiter(rate.Inf, blockSize)
	if s.BytesPerSecond > 0 {
		limiter.SetLimit(rate.Limit(s.BytesPerSecond))
	}
	manifest.Files = slices.Clone(manifest.Files)
	err = processFiles(ctx, manifest.Files, func(ctx context.Context, file *File) (err error) {
		if file.SHA256, err = s.CheckFile(ctx, *file); err != nil {
			return err
		}
		isReused := destination.ReuseFile(ctx, *file)
		if !isReused {
			err = objectstore.Retry(ctx, func() error {
				return destination.PutFile(ctx, *file, newVerifyingReader(throttledReader{ctx, s.OpenFile(ctx, *file), limiter}, *file))
			})
		}
		if err != nil {
			return fmt.Errorf("copy %s: %w", file.Name, err)
		}
		failpoint.Trigger("backup-file-saved")
		s.ReportFile(*file, isReused)
		return nil
	})
	if err == nil {
		manifest.SHA256, err = manifest.computeChecksum()
	}
	return manifest, err
}

// processFiles calls process for each of files, in parallel, until one call fails.
func processFiles(ctx context.Context, files []File, process func(context.Context, *File) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(ParallelFileCount)
	for index := range files {
		group.Go(func() error {
			if err := errors.Join(ctx.Err(), files[index].validateName()); err != nil {
				return err
			}
			return process(ctx, &files[index])
		})
	}
	return group.Wait()
}

type throttledReader struct {
	ctx     context.Context
	input   io.Reader
	limiter *rate.Limiter
}

func (r throttledReader) Read(buffer []byte) (int, error) {
	length, err := r.input.Read(buffer[:min(len(buffer), blockSize)])
	if err == nil {
		err = r.limiter.WaitN(r.ctx, length)
	}
	return length, err
}

var errContentMismatch = errors.New("its size or checksum does not match the manifest")

// guardedReader returns the last of remainingSize bytes only if input ends there and checkEnd succeeds, so that a store discards the object otherwise.
type guardedReader struct {
	input         io.Reader
	remainingSize int64
	checkEnd      func() error
	err           error
}

func (r *guardedReader) Read(buffer []byte) (length int, err error) {
	if r.err != nil {
		return 0, r.err
	}
	length, r.err = r.input.Read(buffer[:min(int64(len(buffer)), r.remainingSize)])
	switch r.remainingSize -= int64(length); {
	case r.err != nil && r.err != io.EOF: //nolint:errorlint // A wrapped io.EOF is a failure.
	case r.remainingSize == 0:
		if r.err = r.validateEnd(); r.err == nil {
			r.err = io.EOF
			return length, nil
		}
	case r.err == nil:
		return length, nil
	default:
		r.err = errContentMismatch
	}
	return 0, r.err
}

func (r *guardedReader) validateEnd() error {
	if excess, err := io.ReadAll(io.LimitReader(r.input, 1)); err != nil {
		return err
	} else if len(excess) > 0 {
		return errContentMismatch
	}
	return r.checkEnd()
}

// newVerifyingReader fails unless content has the size and checksum of file.
func newVerifyingReader(content io.Reader, file File) io.Reader {
	hash := sha256.New()
	return &guardedReader{input: io.TeeReader(content, hash), remainingSize: file.Size, checkEnd: func() error {
		if fmt.Sprintf("%x", hash.Sum(nil)) != file.SHA256 {
			return errContentMismatch
		}
		return nil
	}}
}
