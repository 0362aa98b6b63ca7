package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/consensus/diskfile"
	"github.com/transload/transload/internal/consensus/transport"
)

const (
	partialName = "partial"
	// checkpointTimeout bounds the sender's flush and checkpoint.
	checkpointTimeout = 10 * time.Minute
	releaseTimeout    = 2 * time.Second
	// spaceMarginDivisor sets the free space that must remain, as a fraction of the snapshot.
	spaceMarginDivisor = 10
)

// ReceiverOptions configures a Receiver. Every field is required.
type ReceiverOptions struct {
	FS             vfs.FS
	Directory      string
	Dial           transport.DialFunc
	BytesPerSecond int64
}

// Progress describes the staged transfer. Source is empty if there is none.
type Progress struct {
	Source                    string
	Index                     uint64
	ReceivedBytes, TotalBytes int64
}

type transfer struct {
	Source   string   `json:"source"`
	Manifest Manifest `json:"manifest"`
}

// Receiver stages one snapshot at a time. A file gets its final name only when
// it is synced. Progress is safe for concurrent use; the other methods are not.
type Receiver struct {
	options ReceiverOptions
	limiter *rate.Limiter
	staged  transfer

	mutex    sync.Mutex
	progress Progress
}

// OpenReceiver resumes the transfer that is staged in the directory, if any.
func OpenReceiver(options ReceiverOptions) (*Receiver, error) {
	opened := &Receiver{options: options, limiter: rate.NewLimiter(rate.Limit(options.BytesPerSecond), chunkSize)}
	staged, err := diskfile.ReadJSON[transfer](options.FS, opened.formatPath(manifestName), formatVersion)
	if err != nil {
		return opened, opened.Discard()
	}
	opened.staged = staged
	opened.listMissingFiles()
	return opened, nil
}

func (r *Receiver) formatPath(elements ...string) string {
	return r.options.FS.PathJoin(append([]string{r.options.Directory}, elements...)...)
}

// Progress returns the state of the staged transfer.
func (r *Receiver) Progress() Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress
}

func (r *Receiver) setProgress(progress Progress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress = progress
}

// Discard deletes the staged transfer.
func (r *Receiver) Discard() error {
	r.staged = transfer{}
	r.setProgress(Progress{})
	if err := r.options.FS.RemoveAll(r.options.Directory); err != nil {
		return err
	}
	return diskfile.CreateDirectory(r.options.FS, r.formatPath(filesDirectoryName))
}

// Download stages a snapshot of at least minimumIndex from source. It continues
// the staged transfer if source still has that checkpoint.
func (r *Receiver) Download(ctx context.Context, source string, minimumIndex uint64) (Manifest, error) {
	stream, err := r.options.Dial(ctx, source, readService)
	if err != nil {
		return Manifest{}, err
	}
	defer transport.CloseWhenDone(ctx, stream)()
	manifest, err := transport.Exchange[Manifest](transport.IdleLimitedStream{Stream: stream, Timeout: checkpointTimeout},
		request{ResumeID: r.staged.Manifest.ID, MinimumIndex: minimumIndex})
	if err == nil {
		err = manifest.validate()
	}
	if err == nil && manifest.ID != r.staged.Manifest.ID {
		err = r.beginTransfer(transfer{Source: source, Manifest: manifest})
	}
	if err != nil {
		return Manifest{}, err
	}
	missing := r.listMissingFiles()
	if err := r.checkFreeSpace(); err != nil {
		return Manifest{}, err
	}
	limited := transport.IdleLimitedStream{Stream: stream, Timeout: idleTimeout}
	if err := transport.WriteJSON(limited, missing); err != nil {
		return Manifest{}, err
	}
	buffer := make([]byte, chunkSize)
	for _, index := range missing {
		if err := r.receiveFile(ctx, limited, manifest.Files[index], buffer); err != nil {
			return Manifest{}, fmt.Errorf("receive %s: %w", manifest.Files[index].Path, err)
		}
	}
	return manifest, nil
}

func (r *Receiver) beginTransfer(next transfer) error {
	if err := r.Discard(); err != nil {
		return err
	}
	if err := diskfile.WriteJSON(r.options.FS, r.formatPath(manifestName), formatVersion, next); err != nil {
		return err
	}
	r.staged = next
	return nil
}

// listMissingFiles returns indexes into Manifest.Files, and resets the progress.
func (r *Receiver) listMissingFiles() []int {
	var missing []int
	progress := Progress{Source: r.staged.Source, Index: r.staged.Manifest.Index}
	for index, file := range r.staged.Manifest.Files {
		progress.TotalBytes += file.Size
		if info, err := r.options.FS.Stat(r.formatPath(filesDirectoryName, file.Path)); err == nil && info.Size() == file.Size {
			progress.ReceivedBytes += file.Size
		} else {
			missing = append(missing, index)
		}
	}
	r.setProgress(progress)
	return missing
}

func (r *Receiver) checkFreeSpace() error {
	progress := r.Progress()
	required := progress.TotalBytes - progress.ReceivedBytes + progress.TotalBytes/spaceMarginDivisor
	// A filesystem that reports no usage fails at the write instead.
	if usage, err := r.options.FS.GetDiskUsage(r.options.Directory); err == nil && usage.AvailBytes < uint64(required) {
		return fmt.Errorf("the snapshot needs %d bytes of free disk space and %d are available: free some, or empty this node's data directory",
			required, usage.AvailBytes)
	}
	return nil
}

func (r *Receiver) receiveFile(ctx context.Context, stream io.Reader, described File, buffer []byte) error {
	filesystem, path := r.options.FS, r.formatPath(filesDirectoryName, described.Path)
	if _, err := filesystem.Stat(filesystem.PathDir(path)); err != nil {
		if err := diskfile.CreateDirectory(filesystem, filesystem.PathDir(path)); err != nil {
			return err
		}
	}
	// After a crash the partial name may survive as a second link to a finished
	// file. Create replaces the name and leaves that file intact.
	file, err := diskfile.CreateLarge(filesystem, r.formatPath(partialName))
	if err != nil {
		return err
	}
	if err := r.receiveContent(ctx, stream, file, described.Size, buffer); err != nil {
		return errors.Join(err, file.Close())
	}
	if err := diskfile.SyncAndClose(file); err != nil {
		return err
	}
	return diskfile.RenameDurably(filesystem, r.formatPath(partialName), path)
}

func (r *Receiver) receiveContent(ctx context.Context, stream io.Reader, file io.Writer, size int64, buffer []byte) error {
	for size > 0 {
		chunk, err := transport.ReadFrame(stream, buffer, int(min(size, chunkSize)))
		if err != nil {
			return err
		}
		if _, err := file.Write(chunk); err != nil {
			return err
		}
		size -= int64(len(chunk))
		r.mutex.Lock()
		r.progress.ReceivedBytes += int64(len(chunk))
		r.mutex.Unlock()
		if err := r.limiter.WaitN(ctx, len(chunk)); err != nil {
			return err
		}
	}
	return nil
}

// Install passes the completely staged checkpoint to install, then discards it.
func (r *Receiver) Install(install func(directory string) error) error {
	// install may modify the files, so a crash from here on must not resume.
	if err := r.options.FS.Remove(r.formatPath(manifestName)); err != nil {
		return err
	}
	if err := diskfile.Sync(r.options.FS, r.options.Directory); err != nil {
		return err
	}
	if err := install(r.formatPath(filesDirectoryName)); err != nil {
		return err
	}
	return r.Discard()
}

// ReleaseSource tells the source that it can delete the staged checkpoint. If
// that fails, the checkpoint expires.
func (r *Receiver) ReleaseSource(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	_, _ = transport.Call[struct{}](ctx, r.options.Dial, r.staged.Source, releaseService, r.staged.Manifest.ID)
}
