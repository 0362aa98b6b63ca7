package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/transport"
)

const (
	// A stream waits in turn for the sender's disk, the network, a sync and a validation, so several overlap those.
	maximumStreamCount = 4
	// defaultStreamSize is the least that each stream gets of the missing bytes, and of the rate limit of one second.
	defaultStreamSize = 32 << 20
)

var errInvalidFile = errors.New("validation failed")

// listMissingFiles returns indexes into Manifest.Files, and resets the progress. The sstables come last, because those that are
// staged can be the base of a delta only with the other files.
func (r *Receiver) listMissingFiles() []int {
	var missing, missingTables []int
	var receivedBytes int64
	for index, file := range r.staged.Manifest.Files {
		if info, err := r.options.FS.Stat(r.formatPath(filesDirectoryName, file.Path)); err == nil && info.Size() == file.Size {
			receivedBytes += file.Size
		} else if storage.IsTableFile(file.Path) {
			missingTables = append(missingTables, index)
		} else {
			missing = append(missing, index)
		}
	}
	r.resetProgress(receivedBytes)
	return append(missing, missingTables...)
}

// partitionFiles divides missing, which has missingBytes, into at least one part. The parts have about equal sizes.
func (r *Receiver) partitionFiles(missing []int, missingBytes int64) [][]int {
	count := min(maximumStreamCount, max(1, min(missingBytes, r.options.BytesPerSecond)/r.streamSize))
	parts, sizes := make([][]int, count), make([]int64, count)
	for _, index := range missing {
		smallest := slices.Index(sizes, slices.Min(sizes))
		parts[smallest] = append(parts[smallest], index)
		sizes[smallest] += r.staged.Manifest.Files[index].Size
	}
	return parts
}

// receiveFiles uses firstStream, on which the staged manifest has arrived, and opens the others.
func (r *Receiver) receiveFiles(ctx context.Context, firstStream net.Conn) error {
	missing := r.listMissingFiles()
	missingBytes := r.Progress().TotalBytes - r.Progress().ReceivedBytes
	if err := r.checkFreeSpace(missingBytes); err != nil {
		return err
	}
	err := r.receiveParts(ctx, firstStream, r.partitionFiles(missing, missingBytes))
	// The rejection deletes the checkpoint. Any earlier, the failure of another stream could hide its cause.
	if errors.Is(err, errInvalidFile) {
		r.notifySource(ctx, rejectService)
	}
	return err
}

func (r *Receiver) receiveParts(ctx context.Context, firstStream net.Conn, parts [][]int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.receivePart(ctx, firstStream, parts[0], r.formatPath(partialName)) })
	group.Go(func() error {
		// A sender that has lost the checkpoint creates one for each request, so the streams open one after another.
		for index := 1; index < len(parts); index++ {
			stream, manifest, err := r.openReadStream(ctx, r.staged.Source, r.staged.Manifest.Index)
			if err != nil {
				return err
			}
			if manifest.ID != r.staged.Manifest.ID {
				return errors.Join(fmt.Errorf("the source has deleted snapshot %s", r.staged.Manifest.ID), stream.Close())
			}
			group.Go(func() error {
				return r.receivePart(ctx, stream, parts[index], r.formatPath(partialName+strconv.Itoa(index)))
			})
		}
		return nil
	})
	return group.Wait()
}

func (r *Receiver) receivePart(ctx context.Context, stream net.Conn, part []int, partialPath string) error {
	defer transport.CloseWhenDone(ctx, stream)()
	limited := transport.IdleLimitedStream{Stream: stream, Timeout: idleTimeout}
	if err := transport.WriteJSON(limited, part); err != nil {
		return err
	}
	buffer := make([]byte, chunkSize)
	for _, index := range part {
		file := r.staged.Manifest.Files[index]
		if err := r.receiveFile(ctx, limited, file, partialPath, buffer); err != nil {
			return fmt.Errorf("receive %s: %w", file.Path, err)
		}
	}
	return nil
}

func (r *Receiver) receiveFile(ctx context.Context, stream io.Reader, described File, partialPath string, buffer []byte) error {
	filesystem, path := r.options.FS, r.formatPath(filesDirectoryName, described.Path)
	if _, err := filesystem.Stat(filesystem.PathDir(path)); err != nil {
		if err := diskfile.CreateDirectory(filesystem, filesystem.PathDir(path)); err != nil {
			return err
		}
	}
	// After a crash the partial name may survive as a second link to a finished
	// file. Create replaces the name and leaves that file intact.
	file, err := diskfile.CreateLarge(filesystem, partialPath)
	if err != nil {
		return err
	}
	if err := r.receiveContent(ctx, stream, file, described.Size, buffer); err != nil {
		return errors.Join(err, file.Close())
	}
	if err := diskfile.SyncAndClose(file); err != nil {
		return err
	}
	if err := storage.ValidateFile(filesystem, partialPath, described.Path); err != nil {
		return fmt.Errorf("%w: %w", errInvalidFile, err)
	}
	return diskfile.RenameDurably(filesystem, partialPath, path)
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
		r.addProgress(int64(len(chunk)), int64(len(chunk)))
		if err := r.limiter.WaitN(ctx, len(chunk)); err != nil {
			return err
		}
	}
	return nil
}

// exciseMissingFiles turns the staged files into a database without the sstables that are missing.
func (r *Receiver) exciseMissingFiles(ctx context.Context) error {
	var names []string
	for _, index := range r.listMissingFiles() {
		name := r.staged.Manifest.Files[index].Path
		if names = append(names, name); !storage.IsTableFile(name) {
			return fmt.Errorf("the staged checkpoint lacks %s", name)
		}
	}
	_, err := storage.ExciseMissingTables(ctx, r.options.FS, r.formatPath(filesDirectoryName), names)
	return err
}
