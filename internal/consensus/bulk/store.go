// Package bulk stores the immutable files that log entries reference, and copies
// them between members.
package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/transport"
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

// Options configures a Store. Every field is required unless it says otherwise.
type Options struct {
	FS        vfs.FS
	Directory string
	Dial      transport.DialFunc
	// ReportFault is told of a failed write to the local disk.
	ReportFault func(error)
	// ReportStoreRequest is called when a peer asks this node to store a file. It must not block, and may be nil.
	ReportStoreRequest func()
	// ValidateFile verifies the checksums inside a downloaded file.
	ValidateFile func(filesystem vfs.FS, path string) error
	// DeriveFiles is optional.
	DeriveFiles DeriveFunc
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

	linkUsage linkUsage

	// derivationMutex guards derivationExpiry, which removes the unused files of the last derivation.
	derivationMutex  sync.Mutex
	derivationExpiry *time.Timer
	// derivedPaths has the path of each unused derived file, by fileContent.
	derivedPaths sync.Map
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

// Import moves written into the store, unless it differs from what its writer had in memory. The caller must Sync
// it before any entry references it; peers can already download it.
func (s *Store) Import(id string, written diskfile.WrittenFile) (logentry.FileReference, error) {
	err := written.Verify(s.options.FS, diskfile.SkipThrottling)
	if err == nil {
		err = s.options.FS.Rename(written.Path, s.FormatPath(id))
	}
	return logentry.FileReference{ID: id, Size: written.Size, Checksum: written.Checksum}, err
}

// Verify checks the stored file against reference.
func (s *Store) Verify(reference logentry.FileReference, throttle diskfile.Throttle) error {
	return diskfile.WrittenFile{Path: s.FormatPath(reference.ID), Size: reference.Size, Checksum: reference.Checksum}.Verify(s.options.FS, throttle)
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
