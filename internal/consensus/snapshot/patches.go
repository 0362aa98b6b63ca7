package snapshot

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/consensus/delta"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/transport"
)

// A receiver that has most of the data stages a checkpoint of its own state, and
// fetches a patch for each key range of the sender's; see package delta.
const (
	deltaService         = "snapshot-delta"
	patchesDirectoryName = "patches"

	// A snapshot has about targetRangeCount ranges, within these sizes.
	targetRangeCount = 64
	minimumRangeSize = 64 << 10
	maximumRangeSize = 64 << 20
	// maximumWorkerCount bounds the ranges that are compared at once. Each occupies
	// a core on both sides.
	maximumWorkerCount = 4
	// Ranges are fetched in random order. If the first sampleRangeCount of them
	// took more than maximumDeltaFraction of their size, the files are cheaper.
	sampleRangeCount     = 16
	maximumDeltaFraction = 0.5
)

// errDeltaUnsuitable means that the whole checkpoint should be transferred.
var errDeltaUnsuitable = errors.New("a delta transfer is unsuitable")

type deltaRequest struct {
	ID string `json:"id"`
	// RangeSize, if not zero, asks for the checkpoint's ranges.
	RangeSize int64 `json:"range_size,omitempty"`
}

func (s *Sender) serveDelta(ctx context.Context, _ transport.Hello, stream net.Conn) {
	defer transport.CloseWhenDone(ctx, stream)()
	limited := transport.IdleLimitedStream{Stream: stream, Timeout: idleTimeout}
	request, err := transport.ReadJSON[deltaRequest](limited)
	if err != nil {
		return
	}
	current := s.resumeOffer(request.ID, 0)
	if current == nil {
		return
	}
	defer s.releaseOffer(current)
	s.deltaStreamCount.Add(1)
	defer s.deltaStreamCount.Add(-1)
	checkpoint, err := s.openCheckpoint(current)
	var ranges []delta.Range
	if err == nil && request.RangeSize > 0 {
		ranges, err = checkpoint.ListRanges(request.RangeSize)
	}
	if transport.WriteResult(limited, ranges, err) != nil {
		return
	}
	for err == nil {
		err = checkpoint.ServeRange(limited)
	}
	if storage.IsCorruption(err) {
		s.requestScrub()
	}
}

// openCheckpoint returns the offer's checkpoint, which stays open until its last stream ends.
func (s *Sender) openCheckpoint(current *offer) (_ *delta.Checkpoint, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current.checkpoint == nil {
		current.checkpoint, err = delta.Open(s.filesystem, s.filesystem.PathJoin(s.directory, current.Manifest.ID, filesDirectoryName))
	}
	return current.checkpoint, err
}

// openDeltaStream returns a stream to the source of target.
func (r *Receiver) openDeltaStream(ctx context.Context, target transfer, rangeSize int64) (*meteredStream, []delta.Range, error) {
	stream, err := r.options.Dial(ctx, target.Source, deltaService)
	if err != nil {
		return nil, nil, err
	}
	metered := &meteredStream{ctx: ctx, receiver: r, stream: stream, close: transport.CloseWhenDone(ctx, stream)}
	ranges, err := transport.Exchange[[]delta.Range](metered, deltaRequest{ID: target.Manifest.ID, RangeSize: rangeSize})
	if _, isRemote := errors.AsType[transport.RemoteError](err); isRemote {
		err = fmt.Errorf("%w: %w", errDeltaUnsuitable, err)
	}
	if err != nil {
		metered.close()
		return nil, nil, err
	}
	return metered, ranges, nil
}

// beginDelta replaces the staged transfer with next, whose base is the staged data if reusesStagedData, and otherwise the local checkpoint.
func (r *Receiver) beginDelta(ctx context.Context, next transfer, reusesStagedData bool) error {
	rangeSize := min(maximumRangeSize, max(minimumRangeSize, next.Manifest.computeSize()/targetRangeCount))
	stream, ranges, err := r.openDeltaStream(ctx, next, rangeSize)
	if err != nil {
		return err
	}
	stream.close()
	if reusesStagedData {
		err = r.convertToBase(ctx)
	} else if err = r.Discard(); err == nil {
		_, err = r.options.Checkpoint(r.formatPath(filesDirectoryName))
	}
	if err != nil {
		return errors.Join(fmt.Errorf("%w: %w", errDeltaUnsuitable, err), r.Discard())
	}
	if err := diskfile.CreateDirectory(r.options.FS, r.formatPath(patchesDirectoryName)); err != nil {
		return err
	}
	next.Ranges = ranges
	return r.stageTransfer(next)
}

// convertToBase ends the staged transfer, and leaves a database with all that it has received in filesDirectoryName.
func (r *Receiver) convertToBase(ctx context.Context) error {
	// The files change, so a crash from here on must not resume.
	err := r.removeManifest()
	if err == nil && r.staged.Ranges == nil {
		err = r.exciseMissingFiles(ctx)
	} else if err == nil {
		err = r.applyPatches(r.listMissingPatches())
	}
	r.forgetTransfer()
	if err != nil {
		return err
	}
	return errors.Join(r.options.FS.RemoveAll(r.formatPath(patchesDirectoryName)), diskfile.SyncDirectory(r.options.FS, r.options.Directory))
}

func (r *Receiver) formatPatchPath(index int) string {
	return r.formatPath(patchesDirectoryName, strconv.Itoa(index))
}

// listMissingPatches returns indexes into Ranges, and resets the progress.
func (r *Receiver) listMissingPatches() []int {
	var missing []int
	for _, index := range rand.Perm(len(r.staged.Ranges)) {
		if _, err := r.options.FS.Stat(r.formatPatchPath(index)); err != nil {
			missing = append(missing, index)
		}
	}
	r.resetProgress(int64(len(r.staged.Ranges)-len(missing)) * r.computeAverageRangeSize())
	return missing
}

func (r *Receiver) computeAverageRangeSize() int64 {
	return r.staged.Manifest.computeSize() / int64(len(r.staged.Ranges))
}

func (r *Receiver) receivePatches(ctx context.Context) (err error) {
	base, err := delta.Open(r.options.FS, r.formatPath(filesDirectoryName))
	if err != nil {
		return fmt.Errorf("%w: %w", errDeltaUnsuitable, err)
	}
	defer func() { err = errors.Join(err, base.Close()) }()
	missing, rangeSize := r.listMissingPatches(), r.computeAverageRangeSize()
	// Only an untouched transfer is abandoned, and only if the files would fit.
	mayAbandon := len(missing) == len(r.staged.Ranges) && r.checkFreeSpace(r.staged.Manifest.computeSize()) == nil
	var startedCount, finishedCount, finishedBytes atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for worker := range min(maximumWorkerCount, max(1, runtime.GOMAXPROCS(0)/2)) {
		group.Go(func() error {
			stream, _, err := r.openDeltaStream(ctx, r.staged, 0)
			if err != nil {
				return err
			}
			defer stream.close()
			partialPath := r.formatPath(partialName + strconv.Itoa(worker))
			for next := startedCount.Add(1) - 1; next < int64(len(missing)); next = startedCount.Add(1) - 1 {
				if err := errors.Join(r.checkFreeSpace(0), base.FetchPatch(stream, r.staged.Ranges[missing[next]], partialPath)); err != nil {
					return err
				}
				if err := storage.ValidateTable(r.options.FS, partialPath); err != nil {
					return err
				}
				if err := diskfile.RenameDurably(r.options.FS, partialPath, r.formatPatchPath(missing[next])); err != nil {
					return err
				}
				r.addProgress(rangeSize, 0)
				size := finishedBytes.Add(stream.byteCount.Swap(0))
				if finishedCount.Add(1) == sampleRangeCount && mayAbandon && float64(size) > maximumDeltaFraction*float64(sampleRangeCount*rangeSize) {
					return fmt.Errorf("%w: %d bytes for %d ranges of %d bytes", errDeltaUnsuitable, size, sampleRangeCount, rangeSize)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// applyPatches omits the ranges with missingIndexes.
func (r *Receiver) applyPatches(missingIndexes []int) error {
	slices.Sort(missingIndexes)
	var paths []string
	for index := range r.staged.Ranges {
		if _, isMissing := slices.BinarySearch(missingIndexes, index); !isMissing {
			paths = append(paths, r.formatPatchPath(index))
		}
	}
	return delta.ApplyPatches(r.options.FS, r.formatPath(filesDirectoryName), paths)
}

// meteredStream counts a delta stream's bytes and limits the rate of its reads.
// Writes have no timeout: they wait for the sender, whose silence ends the reads.
type meteredStream struct {
	ctx       context.Context
	receiver  *Receiver
	stream    net.Conn
	close     func()
	byteCount atomic.Int64
}

func (s *meteredStream) Read(buffer []byte) (int, error) {
	count, err := transport.IdleLimitedStream{Stream: s.stream, Timeout: idleTimeout}.Read(buffer[:min(len(buffer), chunkSize)])
	s.recordBytes(count)
	if err == nil {
		err = s.receiver.limiter.WaitN(s.ctx, count)
	}
	return count, err
}

func (s *meteredStream) Write(buffer []byte) (int, error) {
	count, err := s.stream.Write(buffer)
	s.recordBytes(count)
	return count, err
}

func (s *meteredStream) recordBytes(count int) {
	s.byteCount.Add(int64(count))
	s.receiver.addProgress(0, int64(count))
}

func (s *meteredStream) Close() error {
	s.close()
	return nil
}
