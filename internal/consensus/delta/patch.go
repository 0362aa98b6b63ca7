package delta

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/golang/snappy"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/transport"
)

const (
	// pipelineDepth is the number of chunks that are sent ahead of their answers.
	pipelineDepth = 8
	// minimumRangeDeletionCount is the number of consecutive deleted keys from
	// which one range deletion replaces their tombstones.
	minimumRangeDeletionCount = 16
	ingestBatchCount          = 256
	ingestMemoryBudget        = 16 << 20
)

// ErrUnreadable means that FetchPatch could not read its own checkpoint.
var ErrUnreadable = errors.New("the local checkpoint is unreadable")

// chunk is what the receiver remembers of the pairs whose hashes it sent.
type chunk struct {
	// The key at position i is keys[offsets[i]:offsets[i+1]].
	keys    []byte
	offsets []int
	checks  []uint64
}

func (c *chunk) getKey(index int) []byte { return c.keys[c.offsets[index]:c.offsets[index+1]] }

// FetchPatch writes to path the synced sstable that turns keyRange of c into that
// of the checkpoint that serves stream. It closes stream after an error.
func (c *Checkpoint) FetchPatch(stream io.ReadWriteCloser, keyRange Range, path string) error {
	request := rangeRequest{Range: keyRange}
	_, _ = rand.Read(request.HashKey[:]) // It never fails.
	if err := transport.WriteJSON(stream, request); err != nil {
		return err
	}
	table, err := storage.NewTableWriterOn(c.filesystem, path)
	if err != nil {
		return err
	}
	defer table.Abort()

	group, ctx := errgroup.WithContext(context.Background())
	chunks := make(chan *chunk, pipelineDepth)
	// Closing the stream unblocks the other goroutine.
	closeOnError := func(err error) error {
		if err != nil {
			_ = stream.Close()
		}
		return err
	}
	var sendErr error
	group.Go(func() error {
		defer close(chunks)
		sendErr = c.sendChunks(ctx, stream, request, chunks)
		return closeOnError(sendErr)
	})
	group.Go(func() error {
		patcher := patcher{stream: stream, table: table}
		for sent := range chunks {
			if err := patcher.applyResponse(sent); err != nil {
				return closeOnError(err)
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		if errors.Is(sendErr, ErrUnreadable) {
			return sendErr
		}
		return err
	}
	return table.Close()
}

func (c *Checkpoint) sendChunks(ctx context.Context, stream io.Writer, request rangeRequest, chunks chan<- *chunk) (err error) {
	hasher, err := newHasher(request.HashKey)
	if err != nil {
		return err
	}
	iterator, err := c.database.NewUnjoinedIterator(request.Lower, request.Upper)
	if err != nil {
		return err
	}
	defer func() {
		if readErr := iterator.Close(); readErr != nil {
			err = fmt.Errorf("%w: %w", ErrUnreadable, readErr)
		}
	}()
	var hashes, frame []byte
	for isValid, isLast := iterator.Next(), false; !isLast; {
		sent := &chunk{offsets: []int{0}}
		hashes = hashes[:0]
		for size := 0; isValid && size < chunkDataSize && len(sent.checks) < chunkKeyCount; isValid = iterator.Next() {
			key, value := iterator.Key(), iterator.Value()
			hash, check := hasher.hashPair(key, value)
			hashes = binary.LittleEndian.AppendUint64(hashes, hash)
			sent.keys = append(sent.keys, key...)
			sent.offsets, sent.checks = append(sent.offsets, len(sent.keys)), append(sent.checks, check)
			size += len(key) + len(value)
		}
		if err := iterator.Err(); err != nil {
			return err
		}
		frame = append(frame[:0], make([]byte, transport.FrameHeaderSize)...)
		if isLast = !isValid; isLast {
			frame = transport.AppendBytes(append(frame, 1), nil)
		} else {
			frame = transport.AppendBytes(append(frame, 0), iterator.Key())
		}
		frame = append(frame, hashes...)
		transport.SealFrame(frame)
		select {
		case chunks <- sent:
		case <-ctx.Done():
			return ctx.Err()
		}
		if _, err := stream.Write(frame); err != nil {
			return err
		}
	}
	return nil
}

// patcher merges the sender's answers with the receiver's keys. A key that the
// sender passes without keeping or setting it is deleted.
type patcher struct {
	stream            io.Reader
	table             *storage.TableWriter
	frame, operations []byte

	chunk *chunk
	// index is the first pair of chunk whose outcome is undecided.
	index int
}

func (p *patcher) applyResponse(sent *chunk) (err error) {
	p.chunk, p.index = sent, 0
	var checkSum uint64
	for decoder := (transport.Decoder{}); err == nil && decoder.Err == nil; {
		if len(decoder.Remaining) == 0 {
			if decoder.Remaining, err = p.readOperations(); err != nil {
				return err
			}
		}
		switch decoder.ReadVarint() {
		case opKeep:
			start, count := decoder.ReadVarint(), decoder.ReadVarint()
			if total := uint64(len(sent.checks)); start < uint64(p.index) || start > total || count > total-start {
				return transport.ErrMalformedFrame
			}
			err = p.deleteUntil(int(start))
			for _, check := range sent.checks[start:][:count] {
				checkSum += check
			}
			p.index += int(count)
		case opSet:
			err = p.setKey(decoder.ReadBytes(), decoder.ReadBytes())
		case opEnd:
			if decoder.ReadVarint() != checkSum || decoder.Err != nil {
				return errors.New("the pairs with equal hashes differ")
			}
			return p.deleteUntil(len(sent.checks))
		default:
			return transport.ErrMalformedFrame
		}
	}
	if err == nil {
		err = transport.ErrMalformedFrame
	}
	return err
}

func (p *patcher) readOperations() (_ []byte, err error) {
	if p.frame, err = transport.ReadFrame(p.stream, p.frame, maximumFrameSize); err == nil {
		p.operations, err = snappy.Decode(p.operations[:cap(p.operations)], p.frame)
	}
	return p.operations, err
}

func (p *patcher) setKey(key, value []byte) error {
	end, count := p.index, len(p.chunk.checks)
	for end < count && bytes.Compare(p.chunk.getKey(end), key) < 0 {
		end++
	}
	if err := p.deleteUntil(end); err != nil {
		return err
	}
	if end < count && bytes.Equal(p.chunk.getKey(end), key) {
		p.index++
	}
	return p.table.Set(key, value)
}

func (p *patcher) deleteUntil(end int) (err error) {
	if end-p.index >= minimumRangeDeletionCount {
		err = p.table.DeleteRange(p.chunk.getKey(p.index), append(bytes.Clone(p.chunk.getKey(end-1)), 0))
		p.index = end
	}
	for ; p.index < end && err == nil; p.index++ {
		err = p.table.Delete(p.chunk.getKey(p.index))
	}
	return err
}

// ApplyPatches ingests patches of disjoint ranges into the closed checkpoint in
// directory, and removes them. After a failure the checkpoint is unusable.
func ApplyPatches(filesystem vfs.FS, directory string, paths []string) error {
	database, err := storage.Open(directory, storage.Options{
		FS: filesystem, MemoryBudget: ingestMemoryBudget, MustExist: true, Logger: slog.New(slog.DiscardHandler),
		OnFailure: func(error) {}, // A failed compaction leaves the checkpoint valid.
	})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(paths, ingestBatchCount) {
		if err == nil {
			err = database.Ingest(batch)
		}
	}
	return errors.Join(err, database.Close())
}
