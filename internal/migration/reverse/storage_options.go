package reverse

import (
	"cmp"
	"context"
	"regexp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/ddl"
)

// The cluster's definitions lack ENCRYPTION and DATA DIRECTORY, so a rebuild records those of the source before it drops a table.

var dataDirectoryPattern = regexp.MustCompile(`\n\) .* DATA DIRECTORY=('(?:[^'\\]|\\.|'')*')(?:\n|$)`)

// recordStorageOptions returns the record with the options of each stale table that the source has.
func (r *rebuilder) recordStorageOptions(ctx context.Context, expected, current state.Record) (state.Record, error) {
	var found state.StorageOptionsFound
	for _, key := range current.Reverse.Stale.Keys {
		if key.Kind != ddl.ObjectTable {
			continue
		}
		engine, isEncrypted, err := r.session.ReadStorageOptions(ctx, ddl.Name{Database: key.Database, Name: key.Name})
		if err != nil {
			return current, err
		}
		options := state.StorageOptions{Key: key, IsEncrypted: isEncrypted}
		if engine == innoDBEngine {
			row, err := r.session.QueryRow(ctx, "SHOW CREATE TABLE "+catalog.QuoteQualifiedName(key.Database, key.Name), 2)
			if err != nil && !source.IsRejection(err) {
				return current, err
			} else if err == nil {
				if match := dataDirectoryPattern.FindStringSubmatch(row[1]); match != nil {
					options.DataDirectory = match[1]
				}
			}
		}
		if options != (state.StorageOptions{Key: key}) {
			found.Options = append(found.Options, options)
		}
	}
	if err := r.stream.store.CommitEvent(&expected, found); err != nil {
		return current, err
	}
	latest, err := r.stream.store.Read()
	if err == nil && (latest.Reverse == nil || !slices.Equal(latest.Reverse.Stale.Keys, current.Reverse.Stale.Keys)) {
		err = state.ErrSuperseded
	}
	return latest, err
}

const innoDBEngine = "InnoDB"

// addStorageOptions returns table with the recorded options. After renames, it is encrypted if any table that may have got its name was.
func addStorageOptions(table *catalog.Table, recorded []state.StorageOptions, changes []loggedChange) *catalog.Table {
	if cmp.Or(table.Engine, innoDBEngine) != innoDBEngine {
		return table
	}
	key, copied := newTableKey(ddl.GetTableName(table)), *table
	copied.Options = slices.Clip(table.Options)
	formerKeys := listKeysTiedByRenames(changes, key)
	if slices.ContainsFunc(recorded, func(options state.StorageOptions) bool {
		return options.IsEncrypted && slices.Contains(formerKeys, options.Key)
	}) {
		copied.Options = append(copied.Options, catalog.TableOption{Name: "ENCRYPTION", Value: "'Y'"})
	}
	if index := slices.IndexFunc(recorded, func(options state.StorageOptions) bool { return options.Key == key && options.DataDirectory != "" }); index >= 0 {
		copied.Options = append(copied.Options, catalog.TableOption{Name: "DATA DIRECTORY", Value: recorded[index].DataDirectory})
	}
	return &copied
}
