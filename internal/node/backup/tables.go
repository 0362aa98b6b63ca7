package backup

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// ExtractTables is Extract for a checkpoint in which only the result of selectTables has rows. It reads only the files that those need.
func (s Stored) ExtractTables(ctx context.Context, directory string, selectTables func(*catalog.Catalog) []*catalog.Table, reportFile func(File)) error {
	remaining := slices.Clone(s.Files)
	extractFiles := func(isNeeded func(File) bool) error {
		needed := slices.DeleteFunc(slices.Clone(remaining), func(file File) bool { return !isNeeded(file) })
		remaining = slices.DeleteFunc(remaining, isNeeded)
		return s.Extract(ctx, directory, needed, reportFile)
	}
	extractOutside := func(omitted []logentry.Span) error {
		isNeeded, err := storage.FindTablesOutside(vfs.Default, directory, omitted)
		if err != nil {
			return err
		}
		return extractFiles(func(file File) bool { return isNeeded[file.Name] })
	}
	if err := extractFiles(func(file File) bool { return !storage.IsTableFile(file.Name) }); err != nil {
		return err
	}
	if err := processFiles(ctx, remaining, func(_ context.Context, file *File) error { return createPlaceholder(directory, *file) }); err != nil {
		return err
	}
	if err := extractOutside(listOtherSpans(nil)); err != nil {
		return err
	}
	state, err := statemachine.ReadCheckpoint(vfs.Default, directory)
	if err != nil {
		return err
	}
	omitted := listOtherSpans(selectTables(state.Catalog))
	if err := extractOutside(omitted); err != nil {
		return err
	}
	err = storage.ExciseSpans(ctx, vfs.Default, directory, omitted)
	for _, file := range remaining {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, file.Name)))
	}
	if err == nil {
		_, err = statemachine.ReadCheckpoint(vfs.Default, directory) // It fails if a placeholder was still in use.
	}
	return err
}

// createPlaceholder creates a sparse file, or keeps the content that an interrupted restore has copied.
func createPlaceholder(directory string, file File) error {
	placeholder, err := os.OpenFile(filepath.Join(directory, file.Name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(placeholder.Truncate(file.Size), placeholder.Close())
}

// listOtherSpans returns the keys of all indexes that do not belong to tables.
func listOtherSpans(tables []*catalog.Table) (spans []logentry.Span) {
	keptIDs := []uint32{math.MaxUint32}
	for _, table := range tables {
		for _, index := range table.ListStoredIndexes() {
			keptIDs = append(keptIDs, index.ID)
		}
	}
	slices.Sort(keptIDs)
	var firstID uint32
	for _, id := range keptIDs {
		if firstID < id {
			spans = append(spans, logentry.Span{Start: rowcodec.IndexPrefix(firstID), End: rowcodec.IndexPrefix(id)})
		}
		firstID = id + 1
	}
	return storage.AppendLargeCellSpans(spans)
}
