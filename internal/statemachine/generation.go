package statemachine

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/transload/transload/internal/diskfile"
	"github.com/transload/transload/internal/storage"
)

// The directory of a Machine holds one database for each generation, and a marker file that names
// the current one. Installing a snapshot builds the next generation and then moves the marker, so a
// crash leaves either the old state or the new one. Open removes every other generation.
const (
	generationMarker = "generation"
	generationPrefix = "generation-"
	stagingName      = "staging"
	lockName         = "LOCK"
)

type generation struct {
	machine *Machine
	number  int
	db      *storage.DB
	// referenceCount counts versions, and the Machine while this generation is current.
	referenceCount atomic.Int64
	isObsolete     atomic.Bool
}

func (g *generation) release() {
	if g.referenceCount.Add(-1) > 0 {
		return
	}
	err := g.db.Close()
	if g.isObsolete.Load() {
		err = errors.Join(err, g.machine.options.FS.RemoveAll(g.machine.getGenerationPath(g.number)))
	}
	if err != nil {
		g.machine.options.Logger.Warn("close storage", "generation", g.number, "error", err)
	}
}

func (m *Machine) getGenerationPath(number int) string {
	return m.options.FS.PathJoin(m.directory, generationPrefix+strconv.Itoa(number))
}

func (m *Machine) recoverDirectory() (err error) {
	fs := m.options.FS
	stagingDirectory := fs.PathJoin(m.directory, stagingName)
	if err := diskfile.CreateDirectory(fs, m.directory); err != nil {
		return err
	}
	if m.directoryLock, err = fs.Lock(fs.PathJoin(m.directory, lockName)); err != nil {
		return fmt.Errorf("the directory is in use by another process: %w", err)
	}
	marker, err := atomicfs.ReadMarker(fs, m.directory, generationMarker)
	if err != nil {
		return err
	}
	names, err := fs.List(m.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		number, isGeneration := strings.CutPrefix(name, generationPrefix)
		// Without a marker, only an interrupted creation of the first generation is expected. If
		// the marker was lost, that generation is kept and opened.
		if isGeneration && marker == "" && number != "1" {
			return fmt.Errorf("%s exists, but the marker of the current generation is missing", name)
		}
		if name == stagingName || isGeneration && marker != "" && number != marker {
			if err := fs.RemoveAll(fs.PathJoin(m.directory, name)); err != nil {
				return err
			}
		}
	}
	if err := fs.MkdirAll(stagingDirectory, 0o700); err != nil {
		return err
	}
	if marker == "" {
		return m.activateGeneration(1, false)
	}
	number, err := strconv.Atoi(marker)
	if err != nil {
		return fmt.Errorf("parse the marker of the current generation: %w", err)
	}
	return m.activateGeneration(number, true)
}

// activateGeneration opens a generation, makes it the current one durably, and publishes its state.
func (m *Machine) activateGeneration(number int, mustExist bool) error {
	options := m.getStorageOptions()
	options.MustExist = mustExist
	db, err := storage.Open(m.getGenerationPath(number), options)
	if err != nil {
		return err
	}
	state, err := loadState(db)
	if err == nil {
		err = storage.WriteMarker(m.options.FS, m.directory, generationMarker, strconv.Itoa(number))
	}
	if err == nil && m.options.Observer != nil {
		err = m.options.Observer.Restore(state)
	}
	if err != nil {
		return errors.Join(err, db.Close())
	}
	previous := m.generation
	m.generation = &generation{machine: m, number: number, db: db}
	m.generation.referenceCount.Store(1)
	state.RecordsIndex = 1
	if previous != nil {
		state.RecordsIndex += m.State().RecordsIndex
		previous.isObsolete.Store(true)
		defer previous.release()
	}
	m.publish(state)
	return nil
}

func (m *Machine) getStorageOptions() storage.Options {
	options := storage.Options{
		FS: m.options.FS, MemoryBudget: m.options.MemoryBudget, Logger: m.options.Logger,
		OnFailure: func(err error) { _ = m.reportFailure(err) },
	}
	if m.options.Observer != nil {
		options.BeforeFlush = m.options.Observer.Sync
	}
	return options
}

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
	state, err := ReadCheckpoint(m.options.FS, directory)
	if err != nil {
		return 0, 0, nil, err
	}
	return state.AppliedIndex, state.AppliedTerm, state.Configuration, nil
}

// ReadCheckpoint returns the State of the checkpoint in directory, and leaves its files unchanged.
func ReadCheckpoint(fs vfs.FS, directory string) (*State, error) {
	db, err := storage.OpenReadOnly(fs, directory)
	if err != nil {
		return nil, err
	}
	state, err := loadState(db)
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
	if err := m.activateGeneration(number, true); err != nil {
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
		path := fs.PathJoin(destination, name)
		if err := vfs.LinkOrCopy(fs, fs.PathJoin(source, name), path); err != nil {
			return err
		}
		if err := diskfile.SyncFile(fs, path); err != nil {
			return err
		}
	}
	return diskfile.SyncDirectory(fs, destination)
}
