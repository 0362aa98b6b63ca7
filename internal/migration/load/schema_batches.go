package load

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
)

// A large schema is committed in batches under stageSchema. Only the last one sets the load position, so the definitions
// of an interrupted attempt belong to no position, and the next attempt discards them.

// schemaBatchSize is the encoded size at which a batch ends. Applying one delays other commits by about 0.1 s.
const schemaBatchSize = 4 << 20

// takeDefinitions removes and returns the first of definitions, until it has taken remainingSize bytes.
func takeDefinitions[T any](definitions *[]T, remainingSize *int) (taken []T, err error) {
	count := 0
	for ; count < len(*definitions) && *remainingSize > 0; count++ {
		encoded, err := json.Marshal((*definitions)[count])
		if err != nil {
			return nil, err
		}
		*remainingSize -= len(encoded)
	}
	taken, *definitions = (*definitions)[:count:count], (*definitions)[count:]
	return taken, nil
}

// commitSchemaBatches commits change except for its last batch, which it leaves in change.
func (l *loader) commitSchemaBatches(ctx context.Context, change *catalog.Change, batchSize int) (err error) {
	// A resynchronization keeps its stage, since its next attempt replaces all definitions anyway.
	currentStage, err := readStage(l.epoch.State())
	if err != nil {
		return err
	}
	record := stageRecord{Version: recordVersion, Stage: cmp.Or(currentStage, stageSchema)}
	for _, database := range change.PutDatabases {
		if l.epoch.State().Catalog.Database(database.Name) == nil {
			record.CreatedDatabases = append(record.CreatedDatabases, database.Name)
		}
	}
	for {
		remainder := catalog.Change{LastID: change.LastID, PutTables: change.PutTables, PutObjects: change.PutObjects}
		batch, remainingSize := *change, batchSize
		if batch.PutTables, err = takeDefinitions(&remainder.PutTables, &remainingSize); err != nil {
			return err
		}
		if batch.PutObjects, err = takeDefinitions(&remainder.PutObjects, &remainingSize); err != nil {
			return err
		}
		if len(remainder.PutTables)+len(remainder.PutObjects) == 0 {
			return nil
		}
		if err := l.commitSchema(ctx, &logentry.Transaction{Catalog: &batch, Records: []logentry.RecordWrite{encodeRecord(stageRecordName, record)}}); err != nil {
			return err
		}
		failpoint.Trigger("load-after-schema-batch")
		// The first batch has reserved all IDs, and clients can change only the other databases.
		remainder.BaseVersion = l.epoch.State().Catalog.Version
		*change = remainder
	}
}

// discardSchemaBatches returns from stageSchema to stageNone.
func (l *loader) discardSchemaBatches(ctx context.Context) error {
	state := l.epoch.State()
	var record stageRecord
	if err := decodeRecord(state, stageRecordName, &record, &record.Version); err != nil {
		return err
	}
	emptied, err := keepCompleteTables(state) // No table has a record yet.
	if err != nil {
		return err
	}
	change := catalog.Diff(state.Catalog, emptied)
	change.DropDatabases = record.CreatedDatabases
	return l.commitSchema(ctx, &logentry.Transaction{Catalog: change, Records: []logentry.RecordWrite{{Name: stageRecordName}}})
}
