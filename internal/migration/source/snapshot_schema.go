package source

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/transload/transload/internal/ddl"
)

// definitionBatchSize is the number of definitions that are confirmed together.
const definitionBatchSize = 32

// ListSchema returns the objects that existed at the snapshot, without their SQL, or ErrDefinitionChanged.
func (s *Snapshot) ListSchema(ctx context.Context, selected []string) (schema *Schema, err error) {
	list := func(control *Conn) (err error) {
		schema, err = control.listSchema(ctx, selected)
		return err
	}
	err = s.readDictionary(ctx, list, func(history *ddlHistory) bool { return containsSelected(history.relistedDatabases, selected) })
	return schema, err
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
	for _, batch := range batches {
		read := func(control *Conn) error { return control.readDefinitions(ctx, batch) }
		err := s.readDictionary(ctx, read, func(history *ddlHistory) bool {
			return containsSelected(history.renamedDatabases, selected) ||
				slices.ContainsFunc(batch, func(definition *Definition) bool { return history.redefinedObjects[definition.getName()] })
		})
		if err != nil {
			return nil, err
		}
	}
	return schema, nil
}

// CollectRedefinedObjects adds to names the objects that DDL is known to have changed after the snapshot.
func (s *Snapshot) CollectRedefinedObjects(names map[ddl.Name]bool) {
	s.watcher.mutex.Lock()
	defer s.watcher.mutex.Unlock()
	maps.Copy(names, s.watcher.history.redefinedObjects)
}

// readDictionary runs read, and returns ErrDefinitionChanged if isChanged afterward, or if read failed and
// any object was dropped.
func (s *Snapshot) readDictionary(ctx context.Context, read func(*Conn) error, isChanged func(*ddlHistory) bool) error {
	readError := s.watcher.useControl(read)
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
