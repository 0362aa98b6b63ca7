// Package bulk stores the immutable files that log entries reference, and copies
// them between members.
package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/command"
	"github.com/transload/transload/internal/consensus/transport"
	"github.com/transload/transload/internal/diskfile"
)

const (
	chunkSize            = 256 << 10
	scratchDirectoryName = "scratch"
)

// A file id is the leader's term and a random suffix. It is also the file name.
var idPattern = regexp.MustCompile(`^([0-9]{1,20})-[A-Z2-7]{26}$`)

// NewID returns a new file id for a leader of term.
func NewID(term uint64) string { return fmt.Sprintf("%d-%s", term, rand.Text()) }

// ParseTerm returns the term of a file id.
func ParseTerm(id string) (term uint64, valid bool) {
	match := idPattern.FindStringSubmatch(id)
	if match == nil {
		return 0, false
	}
	term, err := strconv.ParseUint(match[1], 10, 64)
	return term, err == nil
}

// Options configures a Store. Every field is required.
type Options struct {
	FS        vfs.FS
	Directory string
	Dial      transport.DialFunc
	// ReportFault is told of a failed write to the local disk.
	ReportFault func(error)
}

// Store is a directory of files. A downloaded file gets its final name only
// when it is verified and synced.
type Store struct {
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	group   sync.WaitGroup

	mutex     sync.Mutex
	downloads map[string]*Download
}

// Open opens the directory and discards unfinished files.
func Open(options Options) (*Store, error) {
	opened := &Store{options: options, downloads: map[string]*Download{}}
	scratchDirectory := opened.formatScratchPath("")
	if err := options.FS.RemoveAll(scratchDirectory); err != nil {
		return nil, err
	}
	// This also syncs the names that a killed process left unsynced.
	if err := diskfile.CreateDirectory(options.FS, scratchDirectory); err != nil {
		return nil, err
	}
	opened.ctx, opened.cancel = context.WithCancel(context.Background())
	return opened, nil
}

// Close ends the downloads.
func (s *Store) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.group.Wait()
}

// FormatPath returns the path of a stored file.
func (s *Store) FormatPath(id string) string { return s.options.FS.PathJoin(s.options.Directory, id) }

func (s *Store) formatScratchPath(name string) string {
	return s.options.FS.PathJoin(s.options.Directory, scratchDirectoryName, name)
}

// NewScratchPath returns an unused path. Its file is deleted at the next Open.
func (s *Store) NewScratchPath() string { return s.formatScratchPath(rand.Text()) }

// Import moves the file at path into the store. The caller must Sync it before
// any entry references it; peers can already download it.
func (s *Store) Import(id, path string) (command.FileReference, error) {
	size, checksum, err := s.computeChecksum(path)
	if err == nil {
		err = s.options.FS.Rename(path, s.FormatPath(id))
	}
	return command.FileReference{ID: id, Size: size, Checksum: checksum}, err
}

func (s *Store) computeChecksum(path string) (size int64, checksum uint64, err error) {
	file, err := s.options.FS.Open(path)
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	digest := xxhash.New()
	// The wrapper hides the file's WriteTo, which would use a small buffer.
	size, err = io.CopyBuffer(digest, struct{ io.Reader }{file}, make([]byte, chunkSize))
	return size, digest.Sum64(), err
}

// Verify checks the stored file against reference.
func (s *Store) Verify(reference command.FileReference) error {
	size, checksum, err := s.computeChecksum(s.FormatPath(reference.ID))
	if err == nil && (size != reference.Size || checksum != reference.Checksum) {
		err = fmt.Errorf("file %s is corrupt: checksum mismatch", s.FormatPath(reference.ID))
	}
	return err
}

// Sync makes an imported file durable.
func (s *Store) Sync(id string) error {
	if err := diskfile.SyncFile(s.options.FS, s.FormatPath(id)); err != nil {
		return err
	}
	return diskfile.SyncDirectory(s.options.FS, s.options.Directory)
}

// Contains reports whether the file is stored completely.
func (s *Store) Contains(id string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.containsLocked(id)
}

func (s *Store) containsLocked(id string) bool {
	if s.downloads[id] != nil {
		return false // Its name may not be synced yet.
	}
	_, err := s.options.FS.Stat(s.FormatPath(id))
	return err == nil
}

// ListIDs returns the ids of the stored files.
func (s *Store) ListIDs() ([]string, error) {
	names, err := s.options.FS.List(s.options.Directory)
	var ids []string
	for _, name := range names {
		if idPattern.MatchString(name) {
			ids = append(ids, name)
		}
	}
	return ids, err
}

// Remove deletes a file if it is stored.
func (s *Store) Remove(id string) error {
	if err := s.options.FS.Remove(s.FormatPath(id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
