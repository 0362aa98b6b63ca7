package source

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/transload/transload/internal/ddl"
)

// ListSchema returns the objects that existed at the snapshot, without their SQL, or ErrDefinitionChanged.
func (s *Snapshot) ListSchema(ctx context.Context, selected []string) (*Schema, error) {
	var schema *Schema
	readError := s.watcher.useControl(func(control *Conn) (err error) {
		schema, err = control.listSchema(ctx, selected)
		return err
	})
	return schema, s.confirmDictionaryRead(ctx, readError, func(history *ddlHistory) bool { return containsSelected(history.relistedDatabases, selected) })
}

// ReadSchema returns the definitions as they were at the snapshot, or ErrDefinitionChanged. DDL on an
// object whose definition has been read does no harm, so the objects in frequentlyChanged are read first.
func (s *Snapshot) ReadSchema(ctx context.Context, selected []string, frequentlyChanged map[ddl.Name]bool) (*Schema, error) {
	schema, err := s.ListSchema(ctx, selected)
	if err != nil {
		return nil, err
	}
	var early, others []*Definition
	for i := range schema.Definitions {
		if definition := &schema.Definitions[i]; frequentlyChanged[definition.getName()] {
			early = append(early, definition)
		} else {
			others = append(others, definition)
		}
	}
	batches := slices.AppendSeq(slices.Collect(slices.Chunk(early, definitionBatchSize)), slices.Chunk(others, definitionBatchSize))
	return schema, distributeBatches(ctx, s.Connections, batches, func(conn *Conn, batch []*Definition) error {
		readError := conn.readDefinitions(ctx, batch)
		if readError == nil {
			readError = conn.ReleaseMetadataLocks(ctx)
		}
		return s.confirmDictionaryRead(ctx, readError, func(history *ddlHistory) bool {
			return containsSelected(history.renamedDatabases, selected) ||
				slices.ContainsFunc(batch, func(definition *Definition) bool { return history.redefinedObjects[definition.getName()] })
		})
	})
}

// CollectRedefinedObjects adds to names the objects that DDL is known to have changed after the snapshot.
func (s *Snapshot) CollectRedefinedObjects(names map[ddl.Name]bool) {
	s.watcher.mutex.Lock()
	defer s.watcher.mutex.Unlock()
	maps.Copy(names, s.watcher.history.redefinedObjects)
}

// confirmDictionaryRead returns ErrDefinitionChanged if isChanged, or if a read failed and any object
// was dropped. Otherwise it returns readError.
func (s *Snapshot) confirmDictionaryRead(ctx context.Context, readError error, isChanged func(*ddlHistory) bool) error {
	executed, err := s.watcher.readExecuted(ctx)
	if err == nil {
		err = s.watcher.check(ctx, executed, "schema", func(history *ddlHistory) bool {
			return isChanged(history) || (readError != nil && containsSelected(history.relistedDatabases, nil))
		})
	}
	if readError != nil && !errors.Is(err, ErrDefinitionChanged) {
		return readError
	}
	return err
}
