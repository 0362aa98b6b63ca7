package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/store/logentry"
)

// A partial copy of a checkpoint has placeholders, files with the right size and any content, for the table files within omitted spans.

// FindTablesOutside returns the names of the checkpoint's sstables that may have a key outside omitted, and of their blob files. It reads none of them.
func FindTablesOutside(filesystem vfs.FS, directory string, omitted []logentry.Span) (map[string]bool, error) {
	checkpoint, err := OpenReadOnly(filesystem, directory)
	if err != nil {
		return nil, err
	}
	tables, _, err := checkpoint.listLiveFiles()
	names := map[string]bool{}
	for _, table := range tables {
		if !slices.ContainsFunc(omitted, func(span logentry.Span) bool {
			return bytes.Compare(span.Start, table.smallest) <= 0 && bytes.Compare(table.largest, span.End) < 0
		}) {
			names[table.name] = true
			for _, file := range table.blobs {
				names[file.name] = true
			}
		}
	}
	return names, errors.Join(err, checkpoint.Close())
}

// ExciseSpans removes the keys of omitted from a checkpoint, which then no longer refers to its placeholders.
func ExciseSpans(ctx context.Context, filesystem vfs.FS, directory string, omitted []logentry.Span) error {
	checkpoint, err := openForOneChange(filesystem, directory)
	if err != nil {
		return err
	}
	for _, span := range omitted {
		if err == nil {
			err = checkpoint.db.Excise(ctx, pebble.KeyRange{Start: span.Start, End: span.End})
		}
	}
	return errors.Join(err, checkpoint.Close())
}
