package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/consensus/delta"
	"github.com/transload/transload/internal/transport"
)

const (
	partialName      = "partial"
	maximumBurstSize = 32 << 20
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
	// Checkpoint and LocalSize describe the receiver's own state, the base of a delta transfer.
	Checkpoint CheckpointFunc
	LocalSize  func() int64
	Logger     *slog.Logger
}

// Progress describes the staged transfer. Source is empty if there is none.
type Progress struct {
	Source  string
	Index   uint64
	IsDelta bool
	// ReceivedBytes is the part of TotalBytes that is staged. NetworkBytes is the
	// traffic of this process for it, which in a delta transfer is much less.
	ReceivedBytes, TotalBytes, NetworkBytes int64
}

// IsReusable reports whether the staged data would be the base of a delta from another checkpoint.
func (p Progress) IsReusable() bool { return p.IsDelta || isDeltaBase(p.ReceivedBytes, p.TotalBytes) }

func isDeltaBase(baseSize, snapshotSize int64) bool {
	return float64(baseSize) > (1-maximumDeltaFraction)*float64(snapshotSize)
}

type transfer struct {
	Source   string   `json:"source"`
	Manifest Manifest `json:"manifest"`
	// Ranges is set in a delta transfer. The files are then the receiver's own.
	Ranges []delta.Range `json:"ranges,omitempty"`
}

// Receiver stages one snapshot at a time. A file gets its final name only when
// it is synced. Progress, LacksSpace and MeasureReservedBytes are safe for concurrent use; the other methods are not.
type Receiver struct {
	options    ReceiverOptions
	limiter    *rate.Limiter
	staged     transfer
	lacksSpace atomic.Bool
	// streamSize is defaultStreamSize. Tests reduce it.
	streamSize int64

	mutex    sync.Mutex
	progress Progress
}

// OpenReceiver resumes the transfer that is staged in the directory, if any.
func OpenReceiver(options ReceiverOptions) (*Receiver, error) {
	// The burst lets a transfer make up for the time that it spends in a file's sync.
	burst := max(chunkSize, int(min(options.BytesPerSecond/10, maximumBurstSize)))
	opened := &Receiver{options: options, limiter: rate.NewLimiter(rate.Limit(options.BytesPerSecond), burst), streamSize: scale.Divide[int64](defaultStreamSize)}
	staged, err := diskfile.ReadJSON[transfer](options.FS, opened.formatPath(manifestName), formatVersion)
	if err != nil {
		return opened, opened.Discard()
	}
	if opened.staged = staged; staged.Ranges != nil {
		opened.listMissingPatches()
	} else {
		opened.listMissingFiles()
	}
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

// LacksSpace reports whether the last check of the free disk space has refused a transfer.
func (r *Receiver) LacksSpace() bool { return r.lacksSpace.Load() }

// MeasureReservedBytes returns the free disk space that other writers must leave, so that the staged transfer passes its checks.
func (r *Receiver) MeasureReservedBytes() int64 {
	progress := r.Progress()
	reservedBytes := 2 * progress.TotalBytes / spaceMarginDivisor
	if !progress.IsDelta {
		reservedBytes += progress.TotalBytes - progress.ReceivedBytes
	}
	return reservedBytes
}

func (r *Receiver) resetProgress(receivedBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress = Progress{
		Source: r.staged.Source, Index: r.staged.Manifest.Index, IsDelta: r.staged.Ranges != nil,
		ReceivedBytes: receivedBytes, TotalBytes: r.staged.Manifest.computeSize(), NetworkBytes: r.progress.NetworkBytes,
	}
}

func (r *Receiver) addProgress(receivedBytes, networkBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress.ReceivedBytes += receivedBytes
	r.progress.NetworkBytes += networkBytes
}

// Discard deletes the staged transfer.
func (r *Receiver) Discard() error {
	r.forgetTransfer()
	// The manifest goes first, so that a crash never pairs it with fewer files.
	if err := r.removeManifest(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := r.options.FS.RemoveAll(r.options.Directory); err != nil {
		return err
	}
	return diskfile.CreateDirectory(r.options.FS, r.options.Directory)
}

func (r *Receiver) forgetTransfer() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.staged, r.progress = transfer{}, Progress{}
}

func (r *Receiver) removeManifest() error {
	if err := r.options.FS.Remove(r.formatPath(manifestName)); err != nil {
		return err
	}
	return diskfile.SyncDirectory(r.options.FS, r.options.Directory)
}

// Download stages a snapshot of at least minimumIndex from source. It continues
// the staged transfer if source still has that checkpoint, and otherwise uses most of a staged snapshot as the base of a delta.
// It calls accept before it fetches any data. An error of accept interrupts the transfer, which stays staged.
func (r *Receiver) Download(ctx context.Context, source string, minimumIndex uint64, accept func(Manifest) error) (Manifest, error) {
	manifest, err := r.downloadOnce(ctx, source, minimumIndex, accept)
	if errors.Is(err, errDeltaUnsuitable) || errors.Is(err, delta.ErrUnreadable) {
		r.options.Logger.Info("receiving the whole snapshot", "reason", err)
		if err = r.beginFiles(transfer{Source: source, Manifest: manifest}); err == nil {
			manifest, err = r.downloadOnce(ctx, source, minimumIndex, accept)
		}
	}
	return manifest, err
}

// openReadStream returns the manifest of the staged checkpoint if source still has it, and otherwise that of a new one.
func (r *Receiver) openReadStream(ctx context.Context, source string, minimumIndex uint64) (net.Conn, Manifest, error) {
	stream, err := r.options.Dial(ctx, source, readService)
	if err != nil {
		return nil, Manifest{}, err
	}
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	manifest, err := transport.Exchange[Manifest](transport.IdleLimitedStream{Stream: stream, Timeout: checkpointTimeout},
		request{ResumeID: r.staged.Manifest.ID, MinimumIndex: minimumIndex})
	if err != nil {
		_ = stream.Close()
		return nil, manifest, err
	}
	return stream, manifest, nil
}

func (r *Receiver) downloadOnce(ctx context.Context, source string, minimumIndex uint64, accept func(Manifest) error) (Manifest, error) {
	stream, manifest, err := r.openReadStream(ctx, source, minimumIndex)
	if err != nil {
		return manifest, err
	}
	defer transport.CloseWhenDone(ctx, stream)()
	err = manifest.validate()
	if err == nil && manifest.ID != r.staged.Manifest.ID {
		err = r.beginTransfer(ctx, transfer{Source: source, Manifest: manifest})
	}
	if err == nil {
		err = accept(manifest)
	}
	switch {
	case err != nil:
		return manifest, err
	case r.staged.Ranges != nil:
		return manifest, r.receivePatches(ctx)
	default:
		return manifest, r.receiveFiles(ctx, stream)
	}
}

func (r *Receiver) beginTransfer(ctx context.Context, next transfer) error {
	switch {
	case r.Progress().IsReusable():
		return r.beginDelta(ctx, next, true)
	case isDeltaBase(r.options.LocalSize(), next.Manifest.computeSize()):
		return r.beginDelta(ctx, next, false)
	default:
		return r.beginFiles(next)
	}
}

func (r *Receiver) beginFiles(next transfer) error {
	if err := r.Discard(); err != nil {
		return err
	}
	return r.stageTransfer(next)
}

func (r *Receiver) stageTransfer(next transfer) error {
	err := diskfile.WriteJSON(r.options.FS, r.formatPath(manifestName), formatVersion, next)
	if err == nil {
		r.staged = next
		r.resetProgress(0)
	}
	return err
}

// checkFreeSpace refuses to write size bytes unless a margin remains.
func (r *Receiver) checkFreeSpace(size int64) error {
	required := size + r.Progress().TotalBytes/spaceMarginDivisor
	// A filesystem that reports no usage fails at the write instead.
	usage, err := r.options.FS.GetDiskUsage(r.options.Directory)
	lacksSpace := err == nil && usage.AvailBytes < uint64(required)
	if r.lacksSpace.Store(lacksSpace); lacksSpace {
		return fmt.Errorf("the snapshot needs %d bytes of free disk space and %d are available: free some, or empty this node's data directory",
			required, usage.AvailBytes)
	}
	return nil
}

// Install passes the completely staged checkpoint to install, which may link or move its files. It then releases the source
// and discards the transfer.
func (r *Receiver) Install(ctx context.Context, install func(directory string) error) error {
	if r.staged.Ranges != nil {
		// The patches modify the files, so a crash from here on must not resume.
		if err := r.removeManifest(); err != nil {
			return err
		}
		if err := r.applyPatches(nil); err != nil {
			return fmt.Errorf("apply the patches: %w", err)
		}
	}
	err := install(r.formatPath(filesDirectoryName))
	if r.ReleaseSource(ctx); err != nil {
		return err
	}
	return r.Discard()
}

// ReleaseSource tells the source that it can delete the staged checkpoint. If
// that fails, the checkpoint expires.
func (r *Receiver) ReleaseSource(ctx context.Context) { r.notifySource(ctx, releaseService) }

func (r *Receiver) notifySource(ctx context.Context, service string) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	_, _ = transport.Call[struct{}](ctx, r.options.Dial, r.staged.Source, service, r.staged.Manifest.ID)
}
