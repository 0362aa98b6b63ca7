package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// RewriteMetadata replaces the sstables with metadata in the closed checkpoint in directory by ones that have only
// the results of convert for the current values. A compaction would not suffice, since it may move a file without rewriting it.
func RewriteMetadata(filesystem vfs.FS, directory string, convert func(key, value []byte) ([]byte, error)) (err error) {
	checkpoint, err := openForOneChange(filesystem, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, checkpoint.Close()) }()
	levels, err := checkpoint.db.SSTables()
	if err != nil {
		return err
	}
	// A file stays whole unless all of its keys are replaced, and the patch of a delta snapshot may also have rows.
	metadata := pebble.KeyRange{Start: []byte{0}, End: []byte{FirstDataByte}}
	rows := pebble.KeyRange{Start: metadata.End, End: metadata.End}
	for _, table := range slices.Concat(levels...) {
		if bytes.Compare(table.Smallest.UserKey, metadata.End) < 0 && bytes.Compare(table.Largest.UserKey, rows.End) >= 0 {
			rows.End = append(bytes.Clone(table.Largest.UserKey), 0)
		}
	}
	var paths []string
	for i, span := range []pebble.KeyRange{metadata, rows} {
		paths = append(paths, filesystem.PathJoin(directory, fmt.Sprintf("replacement-%d.tmp", i)))
		if err := copySpan(checkpoint, span, filesystem, paths[i], convert); err != nil {
			return err
		}
	}
	_, err = checkpoint.db.IngestAndExcise(context.Background(), paths, nil, nil, pebble.KeyRange{Start: metadata.Start, End: rows.End})
	return err
}

// copySpan writes the current values of span to a new sstable at path. Those of metadata pass through convert.
func copySpan(reader *DB, span pebble.KeyRange, filesystem vfs.FS, path string, convert func(key, value []byte) ([]byte, error)) error {
	writer, err := NewTableWriterOn(filesystem, path)
	if err != nil {
		return err
	}
	defer writer.Abort()
	iterator, err := reader.NewUnjoinedIterator(span.Start, span.End)
	if err != nil {
		return err
	}
	for err == nil && iterator.Next() {
		key, value := iterator.Key(), iterator.Value()
		if key[0] < FirstDataByte {
			value, err = convert(key, value)
		}
		if err == nil {
			err = writer.Set(key, value)
		}
	}
	return errors.Join(err, iterator.Close(), writer.Close())
}
