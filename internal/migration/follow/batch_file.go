package follow

import (
	"context"
	"path/filepath"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/command"
	"github.com/transload/transload/internal/commit"
	"github.com/transload/transload/internal/storage"
)

// moveRowsToFile replaces the rows of transaction by one replicated sstable. The leader then sorts and
// compresses them once, and no member writes them to its log and its memtable, which is the serial
// step that limits catch-up. See journal/catch-up.md.
func moveRowsToFile(ctx context.Context, epoch *commit.Epoch, schema *catalog.Catalog, transaction *command.Transaction, size int) error {
	path := epoch.NewFilePath()
	sorter := storage.NewSorter(filepath.Dir(path), 2*size)
	defer sorter.Close()
	var indexes commit.RowResolver
	for index := range transaction.Rows {
		change := &transaction.Rows[index]
		var err error
		if change.After == nil {
			err = sorter.Delete(change.Key)
		} else {
			err = sorter.Set(change.Key, change.After)
		}
		if err == nil {
			err = indexes.WriteIndexChanges(sorter, schema.TableByID(change.TableID), change)
		}
		if err != nil {
			return err
		}
	}
	writer, err := storage.NewTableWriter(path)
	if err != nil {
		return err
	}
	defer writer.Abort()
	if err := storage.MergeSorters(ctx, writer, sorter); err != nil {
		return err
	}
	if err := writer.Close(); err != nil {
		return err
	}
	file, err := epoch.ReplicateFile(ctx, path)
	if err != nil {
		return err
	}
	transaction.Rows, transaction.Files = nil, []command.FileReference{file}
	transaction.Counters = append(transaction.Counters, indexes.Counters()...)
	return nil
}
