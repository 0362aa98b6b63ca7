package storage

import (
	"errors"
	"io/fs"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"github.com/transload/transload/internal/base/diskfile"
)

// ListTablePaths returns the paths of the live sstables and blob files, as a set.
func (d *DB) ListTablePaths() (map[string]bool, error) {
	tables, blobs, err := d.listLiveFiles()
	paths := map[string]bool{}
	for _, table := range tables {
		paths[d.getPath(table.name)] = true
	}
	for _, file := range blobs {
		paths[d.getPath(file.name)] = true
	}
	return paths, err
}

// ScrubTable validates a file of ListTablePaths, bypassing the block cache. One that is no longer live is valid.
// Finding that out lists all files, so it also deletes every other obsolete path from pendingPaths, which may be nil.
func (d *DB) ScrubTable(path string, pendingPaths map[string]bool, throttle diskfile.Throttle) error {
	failure := validateDataFile(d.filesystem, path, isBlobFile(path), throttle)
	if !IsCorruption(failure) && !errors.Is(failure, fs.ErrNotExist) {
		return failure
	}
	if isLive, err := d.ListTablePaths(); err != nil || !isLive[path] {
		maps.DeleteFunc(pendingPaths, func(pendingPath string, _ bool) bool { return !isLive[pendingPath] })
		return err
	}
	return classifyError(d.directory, failure)
}

// ScrubManifest validates the manifest. It creates a checkpoint without sstables in temporaryDirectory, since only
// Pebble knows where the complete records end.
func (d *DB) ScrubManifest(temporaryDirectory string) error {
	unusedSpan := pebble.CheckpointSpan{Start: []byte{0}, End: []byte{0, 0}}
	err := d.db.Checkpoint(temporaryDirectory, pebble.WithRestrictToSpans([]pebble.CheckpointSpan{unusedSpan}))
	return errors.Join(classifyError(d.directory, err), d.filesystem.RemoveAll(temporaryDirectory))
}
