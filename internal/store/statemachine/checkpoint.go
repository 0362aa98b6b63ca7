package statemachine

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/store/storage"
)

// Checkpoint creates directory with a synced copy of the state, made of hard links, and returns the
// position of that copy. It is at least the index that was applied before the call.
func (m *Machine) Checkpoint(directory string) (index, term uint64, configuration []byte, err error) {
	err = m.useDatabase(func(db *storage.DB) error {
		if err := db.FlushConcurrently(); err != nil {
			return err
		}
		return db.Checkpoint(directory)
	})
	if err != nil {
		return 0, 0, nil, fmt.Errorf("create checkpoint: %w", err)
	}
	// Apply runs concurrently, so only the copy itself tells which flush it includes.
	state, err := ReadCheckpointWithoutCatalog(m.options.FS, directory)
	if err != nil {
		return 0, 0, nil, err
	}
	return state.AppliedIndex, state.AppliedTerm, state.Configuration, nil
}

// CreateBackupCheckpoint is Checkpoint without the overwritten values of records, which may hold forgotten passwords.
// The current values pass through convertRecord.
func (m *Machine) CreateBackupCheckpoint(directory string, convertRecord RecordConverter) (index uint64, err error) {
	if index, _, _, err = m.Checkpoint(directory); err != nil {
		return 0, err
	}
	return index, RewriteRecords(m.options.FS, directory, convertRecord)
}

// RecordConverter returns the new value of a record.
type RecordConverter func(name string, value []byte) ([]byte, error)

// RewriteRecords leaves only the results of convertRecord in the files of the checkpoint in directory.
func RewriteRecords(fs vfs.FS, directory string, convertRecord RecordConverter) error {
	err := storage.RewriteMetadata(fs, directory, func(key, value []byte) ([]byte, error) {
		if name, isRecord := strings.CutPrefix(string(key), recordPrefix); isRecord {
			return convertRecord(name, value)
		}
		return value, nil
	})
	if err != nil {
		return err
	}
	return fs.Remove(fs.PathJoin(directory, lockName))
}

// ReadCheckpoint returns the State of the checkpoint in directory, and leaves its files unchanged.
func ReadCheckpoint(fs vfs.FS, directory string) (*State, error) {
	return readCheckpoint(fs, directory, loadState)
}

// ReadCheckpointWithoutCatalog is ReadCheckpoint with a nil Catalog. Decoding one takes seconds for each million columns.
func ReadCheckpointWithoutCatalog(fs vfs.FS, directory string) (*State, error) {
	return readCheckpoint(fs, directory, func(reader storage.Reader) (*State, error) {
		state := &State{}
		return state, cmp.Or(state.loadSpan(reader, firstMetadataKey, catalogKey), state.loadSpan(reader, catalogEndKey, counterPrefix))
	})
}

func readCheckpoint(fs vfs.FS, directory string, load func(storage.Reader) (*State, error)) (*State, error) {
	db, err := storage.OpenReadOnly(fs, directory)
	if err != nil {
		return nil, err
	}
	state, err := load(db)
	return state, errors.Join(err, db.Close(), fs.Remove(fs.PathJoin(directory, lockName)))
}

// Install replaces the state, atomically and durably, with the checkpoint in directory, whose files
// it links. A checkpoint that cannot be read is refused and changes nothing.
func (m *Machine) Install(directory string) error {
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	if err := m.Err(); err != nil {
		return err
	}
	fs, number := m.options.FS, m.generation.number+1
	err := linkDirectory(fs, directory, m.getGenerationPath(number))
	if err == nil {
		_, err = ReadCheckpoint(fs, m.getGenerationPath(number))
	}
	if err != nil {
		return errors.Join(fmt.Errorf("install snapshot: %w", err), fs.RemoveAll(m.getGenerationPath(number)))
	}
	if err = m.activateGeneration(number, true); err == nil && m.feed != nil {
		err = m.feed.addSnapshot(m.State())
	}
	if err != nil {
		return m.reportFailure(fmt.Errorf("install snapshot: %w", err))
	}
	return nil
}

func linkDirectory(fs vfs.FS, source, destination string) error {
	names, err := fs.List(source)
	if err != nil {
		return err
	}
	if err := fs.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	for _, name := range names {
		if err := vfs.LinkOrCopy(fs, fs.PathJoin(source, name), fs.PathJoin(destination, name)); err != nil {
			return err
		}
	}
	// Concurrent syncs after all links share the filesystem's journal commits and cache flushes.
	const syncConcurrency = 16
	var group errgroup.Group
	group.SetLimit(syncConcurrency)
	for _, name := range names {
		group.Go(func() error { return diskfile.SyncFile(fs, fs.PathJoin(destination, name)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return diskfile.SyncDirectory(fs, destination)
}
