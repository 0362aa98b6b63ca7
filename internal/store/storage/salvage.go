package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/diskfile"
)

const salvageWorkerCount = 4

// These tags begin the parts of a manifest record that remove a table or a blob file. Its level or ID, and its number follow, as varints.
const deletedTableTag, deletedBlobTag = 6, 108

// ExciseCorruptTables removes the corrupt sstables, and those that refer to a corrupt blob file, from the closed database in directory, and returns the size of the rest.
// The result is no consistent state, since older versions of their keys reappear; it serves as the base of a delta transfer.
func ExciseCorruptTables(ctx context.Context, filesystem vfs.FS, directory string) (size int64, err error) {
	return exciseTables(ctx, filesystem, directory, func(path string) (bool, error) {
		if err := ValidateFile(filesystem, path, path); !IsCorruption(err) && (!isBlobFile(path) || !errors.Is(err, fs.ErrNotExist)) {
			return false, err
		}
		return true, nil
	})
}

// ExciseMissingTables is ExciseCorruptTables for a partial copy of a checkpoint, which lacks the table files with missingNames. It reads none of those files.
func ExciseMissingTables(ctx context.Context, filesystem vfs.FS, directory string, missingNames []string) (size int64, err error) {
	isMissing := map[string]bool{}
	for _, name := range missingNames {
		// Pebble lists only tables whose files exist.
		path := filesystem.PathJoin(directory, name)
		placeholder, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
		if err == nil {
			err = placeholder.Close()
		}
		if isMissing[path] = true; err != nil {
			return 0, err
		}
	}
	return exciseTables(ctx, filesystem, directory, func(path string) (bool, error) { return isMissing[path], nil })
}

// IsTableFile reports whether name is that of an sstable or a blob file in a checkpoint.
func IsTableFile(name string) bool { return strings.HasSuffix(name, tableSuffix) || isBlobFile(name) }

// tableFilter reports whether to remove the table file at path.
type tableFilter func(path string) (bool, error)

func exciseTables(ctx context.Context, filesystem vfs.FS, directory string, isUnusable tableFilter) (size int64, err error) {
	// Pebble can only delete a key range from every level, and the range of one small file may cover all data.
	edit, err := buildSalvageEdit(ctx, filesystem, directory, isUnusable)
	if err == nil {
		err = appendManifestRecord(filesystem, directory, edit)
	}
	if err != nil {
		return 0, err
	}
	salvaged, err := openForOneChange(filesystem, directory)
	if err != nil {
		return 0, err
	}
	return salvaged.GetStatistics().TableBytes, salvaged.Close()
}

// buildSalvageEdit returns the manifest record that removes the unusable sstables.
func buildSalvageEdit(ctx context.Context, filesystem vfs.FS, directory string, isUnusable tableFilter) (edit []byte, err error) {
	options := newReadOnlyOptions(filesystem)
	options.mayLackTables, options.disableBackgroundWork = true, true
	damaged, err := Open(directory, options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, damaged.Close()) }()
	tables, blobs, err := damaged.listLiveFiles()
	if err != nil {
		return nil, err
	}
	isRemoved, err := damaged.selectTableFiles(ctx, isUnusable)
	if err != nil {
		return nil, err
	}
	isReferenced := map[*liveBlob]bool{}
	for _, table := range tables {
		if isRemoved[table.name] || slices.ContainsFunc(table.blobs, func(file *liveBlob) bool { return isRemoved[file.name] }) {
			edit = binary.AppendUvarint(append(edit, deletedTableTag, byte(table.level)), table.number)
			continue
		}
		for _, file := range table.blobs {
			isReferenced[file] = true
		}
	}
	for _, file := range blobs {
		if !isReferenced[file] {
			edit = binary.AppendUvarint(binary.AppendUvarint(append(edit, deletedBlobTag), file.id), file.number)
		}
	}
	return edit, nil
}

// selectTableFiles returns the result of filter for each live file, by name.
func (d *DB) selectTableFiles(ctx context.Context, filter tableFilter) (map[string]bool, error) {
	paths, err := d.ListTablePaths()
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	isSelected := map[string]bool{}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(salvageWorkerCount)
	for path := range paths {
		workers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			result, err := filter(path)
			mutex.Lock()
			defer mutex.Unlock()
			isSelected[d.filesystem.PathBase(path)] = result
			return err
		})
	}
	return isSelected, workers.Wait()
}

// appendManifestRecord replaces the manifest, which may be a hard link, with one that ends in edit.
func appendManifestRecord(filesystem vfs.FS, directory string, edit []byte) error {
	name, err := atomicfs.ReadMarker(filesystem, directory, manifestMarker)
	if err != nil {
		return err
	}
	path := filesystem.PathJoin(directory, name)
	content, err := diskfile.ReadAll(filesystem, path)
	if err != nil {
		return err
	}
	// Create replaces the name and leaves the other links intact.
	file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// The manifest was validated, so the first unreadable record is its end or a torn write. Close returns any error of the writer.
	writer := record.NewWriter(file)
	for reader := record.NewReader(bytes.NewReader(content), 0); ; {
		next, err := reader.Next()
		if err != nil {
			break
		}
		previous, err := io.ReadAll(next)
		if err != nil {
			break
		}
		_, _ = writer.WriteRecord(previous)
	}
	_, _ = writer.WriteRecord(edit)
	return errors.Join(writer.Close(), diskfile.SyncAndClose(file))
}
