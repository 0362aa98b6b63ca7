package statemachine

import (
	"errors"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/store/storage"
)

// Scrub verifies every checksum of the stored state, and returns the first failure without stopping the Machine.
// The order of the files is random, so frequent restarts exempt none. Calls must not overlap.
func (m *Machine) Scrub(throttle diskfile.Throttle) error {
	var paths map[string]bool
	err := m.useDatabase(func(db *storage.DB) (err error) {
		paths, err = db.ListTablePaths()
		return errors.Join(err, db.ScrubManifest(m.options.FS.PathJoin(m.directory, stagingName, "scrub")))
	})
	for path := range paths {
		if err == nil {
			// One call for each file, because a call pins a storage snapshot.
			err = m.useDatabase(func(db *storage.DB) error { return db.ScrubTable(path, paths, throttle) })
		}
	}
	return err
}
