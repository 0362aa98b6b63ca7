package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/store/logentry"
)

// ErrNotFound means that every source answered that it lacks the file, or sent
// a corrupt copy.
var ErrNotFound = errors.New("no source has an intact copy of the file")

// Download is one attempt to obtain a file, shared by all who need it.
type Download struct {
	done chan struct{}
	err  error // readable once done is closed

	mutex sync.Mutex
	// written is the number of bytes in the scratch file, and progress is closed
	// and replaced when that changes.
	written  int64
	progress chan struct{}
	// requestedSources are those of the last request, and remainingSources the ones that have not failed since.
	requestedSources, remainingSources []Source
	// cancelSource ends the stream from remainingSources[0]. It may be nil.
	cancelSource context.CancelCauseFunc
}

// Wait returns nil once the file is verified and synced.
func (d *Download) Wait(ctx context.Context) error {
	select {
	case <-d.done:
		return d.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *Download) publishProgress(written int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.written = written
	close(d.progress)
	d.progress = make(chan struct{})
}

// waitForBytes returns the size of the scratch file once it exceeds offset.
func (d *Download) waitForBytes(ctx context.Context, offset int64) (int64, error) {
	for ended := false; ; {
		d.mutex.Lock()
		written, progress := d.written, d.progress
		d.mutex.Unlock()
		if written > offset {
			return written, nil
		}
		if ended {
			return 0, io.ErrUnexpectedEOF
		}
		select {
		case <-progress:
		case <-d.done:
			ended = true
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// StartDownload tries each source in order, unless the file is stored or is
// being downloaded already.
func (s *Store) StartDownload(reference logentry.FileReference, sources []Source) *Download {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running := s.downloads[reference.ID]; running != nil {
		return running
	}
	download := &Download{done: make(chan struct{}), progress: make(chan struct{}), requestedSources: sources, remainingSources: sources}
	switch {
	case !idPattern.MatchString(reference.ID):
		download.err = fmt.Errorf("file id %q is invalid", reference.ID)
	case s.containsLocked(reference.ID):
		download.written = reference.Size
	case s.ctx.Err() != nil:
		download.err = s.ctx.Err()
	default:
		s.downloads[reference.ID] = download
		s.group.Go(func() {
			download.err = s.downloadFile(download, reference)
			s.mutex.Lock()
			delete(s.downloads, reference.ID)
			s.mutex.Unlock()
			close(download.done)
		})
		return download
	}
	close(download.done)
	return download
}

// diskError is a failure of the local disk, which no other source can remedy.
type diskError struct{ error }

func (s *Store) downloadFile(download *Download, reference logentry.FileReference) error {
	if s.storeDerivedFile(reference) {
		s.linkUsage.recordFile(reference.Size, 0, time.Now())
		download.publishProgress(reference.Size)
		return nil
	}
	if !download.hasSource() {
		return fmt.Errorf("download file %s: no source is reachable", reference.ID)
	}
	failure := ErrNotFound
	for download.hasSource() {
		content := &sourceReader{store: s, download: download, reference: reference}
		err := s.storeContent(download, reference, content)
		content.closeStream()
		if err == nil {
			return nil
		}
		download.removeSource(content.source)
		download.publishProgress(0)
		_ = s.options.FS.Remove(s.formatScratchPath(reference.ID)) // Open removes what is left.
		if fault, isFault := errors.AsType[diskError](err); isFault {
			_ = s.Remove(reference.ID)
			s.options.ReportFault(fmt.Errorf("store file %s: %w", reference.ID, fault.error))
			return err
		}
		if !errors.Is(err, ErrNotFound) {
			failure = fmt.Errorf("from %s: %w", content.source.Address, err)
		}
	}
	return fmt.Errorf("download file %s: %w", reference.ID, failure)
}

func (s *Store) storeContent(download *Download, reference logentry.FileReference, content *sourceReader) error {
	startTime := time.Now()
	if err := content.openStream(); err != nil {
		return err
	}
	path := s.formatScratchPath(reference.ID)
	file, err := diskfile.CreateLarge(s.options.FS, path)
	if err != nil {
		return diskError{err}
	}
	if err := receiveContent(download, reference, content, file); err != nil {
		_ = file.Close()
		return err
	}
	s.linkUsage.recordFile(reference.Size, time.Since(startTime), time.Now())
	if err = diskfile.SyncAndClose(file); err == nil {
		err = s.options.ValidateFile(s.options.FS, path)
	}
	if errors.Is(err, diskfile.ErrCorrupt) {
		return err
	}
	if err == nil {
		err = diskfile.RenameDurably(s.options.FS, path, s.FormatPath(reference.ID))
	}
	if err != nil {
		return diskError{err}
	}
	return nil
}

func receiveContent(download *Download, reference logentry.FileReference, stream io.Reader, file io.Writer) error {
	buffer, digest := make([]byte, min(chunkSize, reference.Size)), xxhash.New()
	for written := int64(0); written < reference.Size; {
		chunk := buffer[:min(chunkSize, reference.Size-written)]
		if _, err := io.ReadFull(stream, chunk); err != nil {
			return err
		}
		_, _ = digest.Write(chunk)
		if _, err := file.Write(chunk); err != nil {
			return diskError{err}
		}
		written += int64(len(chunk))
		download.publishProgress(written)
	}
	if digest.Sum64() != reference.Checksum {
		return ErrNotFound
	}
	return nil
}
