package statemachine

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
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
			return fmt.Errorf("the directory is %w: %s exists, but the marker of the current generation is missing", diskfile.ErrCorrupt, name)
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
	if options.MustExist = mustExist; m.generation != nil {
		options.Predecessor = m.generation.db
	}
	db, err := storage.Open(m.getGenerationPath(number), options)
	if err != nil {
		return err
	}
	state, err := loadState(db)
	if err == nil {
		err = storage.WriteMarker(m.options.FS, m.directory, generationMarker, strconv.Itoa(number))
	}
	if err != nil {
		return errors.Join(err, db.Close())
	}
	if state.AccessPolicy.Mode == logentry.AccessLoading {
		db.ContinueBulkLoad()
	}
	previous := m.generation
	m.generation = &generation{machine: m, number: number, db: db}
	m.generation.referenceCount.Store(1)
	state.RecordsIndex = 1
	if previous != nil {
		state.RecordsIndex += m.State().RecordsIndex
		previous.isObsolete.Store(true)
		previous.db.ReleaseRowCache()
		defer previous.release()
	}
	m.publish(state)
	return nil
}

func (m *Machine) getStorageOptions() storage.Options {
	options := storage.Options{
		FS: m.options.FS, MemoryBudget: m.options.MemoryBudget, CachesRows: true, ShrinksCache: true, PacesWrites: true, Logger: m.options.Logger,
		OnFailure: func(err error) { _ = m.reportFailure(err) }, HasCompactionSpace: m.options.HasCompactionSpace,
	}
	if m.feed != nil {
		options.BeforeFlush = m.feed.resumePoint.requestUpdate
	}
	return options
}
