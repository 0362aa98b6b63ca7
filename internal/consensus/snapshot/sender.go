package snapshot

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/diskspace"
	"github.com/transload/transload/internal/consensus/delta"
	"github.com/transload/transload/internal/transport"
)

// Expiry is how long an interrupted transfer can be resumed.
const Expiry = 10 * time.Minute

// CheckpointFunc creates directory with a checkpoint, and returns its Manifest
// without ID and Files.
type CheckpointFunc func(directory string) (Manifest, error)

// Sender creates checkpoints on request and serves their files. It keeps at most
// one for each receiver.
type Sender struct {
	filesystem   vfs.FS
	directory    string
	checkpoint   CheckpointFunc
	requestScrub func()

	deltaStreamCount atomic.Int64

	mutex sync.Mutex
	// offers is keyed by Manifest.ID, which is also the name of the subdirectory.
	offers map[string]*offer
}

type offer struct {
	Manifest Manifest `json:"manifest"`
	Receiver string   `json:"receiver"`

	streamCount int
	lastUse     time.Time
	// checkpoint is open while a delta transfer reads it.
	checkpoint *delta.Checkpoint
}

// OpenSender keeps the complete checkpoints in directory and removes the rest.
func OpenSender(filesystem vfs.FS, directory string, checkpoint CheckpointFunc) (*Sender, error) {
	if err := diskfile.CreateDirectory(filesystem, directory); err != nil {
		return nil, err
	}
	ids, err := filesystem.List(directory)
	if err != nil {
		return nil, err
	}
	opened := &Sender{filesystem: filesystem, directory: directory, checkpoint: checkpoint, offers: map[string]*offer{}}
	for _, id := range ids {
		stored, err := diskfile.ReadJSON[offer](filesystem, filesystem.PathJoin(directory, id, manifestName), formatVersion)
		if err == nil {
			stored.lastUse = time.Now()
			opened.offers[id] = &stored
		} else if err := filesystem.RemoveAll(filesystem.PathJoin(directory, id)); err != nil {
			return nil, err
		}
	}
	return opened, nil
}

// Register serves snapshots on peers. requestScrub is called when a checkpoint appears to be corrupt.
func (s *Sender) Register(peers *transport.Transport, requestScrub func()) {
	s.requestScrub = requestScrub
	removeOffer := func(_ context.Context, id string) (struct{}, error) {
		return struct{}{}, s.removeOffers(func(candidate *offer) bool { return candidate.Manifest.ID == id })
	}
	peers.Handle(readService, s.serveRead)
	peers.Handle(deltaService, s.serveDelta)
	peers.Handle(releaseService, transport.NewCallHandler(removeOffer))
	peers.Handle(rejectService, transport.NewCallHandler(func(ctx context.Context, id string) (struct{}, error) {
		requestScrub()
		return removeOffer(ctx, id)
	}))
}

// RemoveExpired deletes the checkpoints that nobody has read for Expiry.
func (s *Sender) RemoveExpired() error {
	return s.removeOffers(func(candidate *offer) bool {
		return candidate.streamCount == 0 && time.Since(candidate.lastUse) > Expiry
	})
}

// LimitSpace deletes all checkpoints if that frees over limit bytes. Their receivers then ask for a newer one.
func (s *Sender) LimitSpace(limit int64) error {
	if diskspace.MeasureUnsharedBytes(s.directory) <= limit {
		return nil
	}
	return s.removeOffers(func(*offer) bool { return true })
}

// ListReceivers returns the sorted peer addresses of the receivers of all checkpoints.
func (s *Sender) ListReceivers() (addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, kept := range s.offers {
		addresses = append(addresses, kept.Receiver)
	}
	slices.Sort(addresses)
	return addresses
}

// IsServingDelta reports whether a receiver compares its data with a checkpoint. It does not block.
func (s *Sender) IsServingDelta() bool { return s.deltaStreamCount.Load() > 0 }

func (s *Sender) removeOffers(matches func(*offer) bool) (err error) {
	var ids []string
	s.mutex.Lock()
	for id, candidate := range s.offers {
		if matches(candidate) {
			ids = append(ids, id)
			delete(s.offers, id)
		}
	}
	s.mutex.Unlock()
	for _, id := range ids {
		err = errors.Join(err, s.filesystem.RemoveAll(s.filesystem.PathJoin(s.directory, id)))
	}
	return err
}

func (s *Sender) serveRead(ctx context.Context, hello transport.Hello, stream net.Conn) {
	defer transport.CloseWhenDone(ctx, stream)()
	limited := transport.IdleLimitedStream{Stream: stream, Timeout: idleTimeout}
	received, err := transport.ReadJSON[request](limited)
	if err != nil {
		return
	}
	current, err := s.acquireOffer(received, hello.FromAddress)
	if err != nil {
		_ = transport.WriteResult(limited, Manifest{}, err)
		return
	}
	defer s.releaseOffer(current)
	if transport.WriteResult(limited, current.Manifest, nil) != nil {
		return
	}
	missing, err := transport.ReadJSON[[]int](limited)
	buffer := make([]byte, transport.FrameHeaderSize+chunkSize)
	for _, index := range missing {
		if err != nil || index < 0 || index >= len(current.Manifest.Files) {
			return
		}
		err = s.sendFile(limited, current, current.Manifest.Files[index], buffer)
	}
}

// resumeOffer returns nil if there is no such offer. Otherwise the caller must release it.
func (s *Sender) resumeOffer(id string, minimumIndex uint64) *offer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	kept := s.offers[id]
	if kept == nil || kept.Manifest.Index < minimumIndex {
		return nil
	}
	kept.streamCount++
	return kept
}

func (s *Sender) acquireOffer(received request, receiver string) (*offer, error) {
	if kept := s.resumeOffer(received.ResumeID, received.MinimumIndex); kept != nil {
		return kept, nil
	}
	if err := s.removeOffers(func(candidate *offer) bool { return candidate.Receiver == receiver }); err != nil {
		return nil, err
	}

	id := rand.Text()
	created, err := s.createOffer(id, receiver)
	if err == nil && created.Manifest.Index < received.MinimumIndex {
		err = fmt.Errorf("applied index %d is below the minimum %d", created.Manifest.Index, received.MinimumIndex)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create a checkpoint: %w", err), s.filesystem.RemoveAll(s.filesystem.PathJoin(s.directory, id)))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.offers[id] = created
	return created, nil
}

func (s *Sender) createOffer(id, receiver string) (*offer, error) {
	directory := s.filesystem.PathJoin(s.directory, id)
	if err := diskfile.CreateDirectory(s.filesystem, directory); err != nil {
		return nil, err
	}
	filesDirectory := s.filesystem.PathJoin(directory, filesDirectoryName)
	manifest, err := s.checkpoint(filesDirectory)
	if err != nil {
		return nil, err
	}
	manifest.ID = id
	if manifest.Files, err = listFiles(s.filesystem, filesDirectory, ""); err != nil {
		return nil, err
	}
	created := &offer{Manifest: manifest, Receiver: receiver, streamCount: 1}
	return created, diskfile.WriteJSON(s.filesystem, s.filesystem.PathJoin(directory, manifestName), formatVersion, created)
}

func (s *Sender) releaseOffer(current *offer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current.lastUse = time.Now()
	if current.streamCount--; current.streamCount == 0 && current.checkpoint != nil {
		_ = current.checkpoint.Close() // It is read-only.
		current.checkpoint = nil
	}
}

func (s *Sender) sendFile(stream io.Writer, current *offer, described File, buffer []byte) error {
	// A checkpoint that cannot be read is withdrawn, so the next request gets a new one.
	withdraw := func(err error) error {
		return errors.Join(err, s.removeOffers(func(candidate *offer) bool { return candidate == current }))
	}
	file, err := s.filesystem.Open(s.filesystem.PathJoin(s.directory, current.Manifest.ID, filesDirectoryName, described.Path))
	if err != nil {
		return withdraw(err)
	}
	defer file.Close()
	for remaining := described.Size; remaining > 0; remaining -= chunkSize {
		frame := buffer[:transport.FrameHeaderSize+min(chunkSize, remaining)]
		if _, err := io.ReadFull(file, frame[transport.FrameHeaderSize:]); err != nil {
			return withdraw(err)
		}
		transport.SealFrame(frame)
		if _, err := stream.Write(frame); err != nil {
			return err
		}
	}
	return nil
}
