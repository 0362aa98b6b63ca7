package source

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
)

// Definitions are not part of a snapshot. While DDL recurs, no reading of a large schema is free of it. But the binlog names what each statement
// has changed, so all other definitions are still those of the snapshot. See journal/recurring-ddl.md.

// UnstableObjects are those that DDL has changed since a snapshot, whose definitions at that snapshot are therefore unknown.
type UnstableObjects struct {
	// Tables also has the views that a statement on tables has named.
	Tables   TableNames
	Programs []catalog.ObjectKey
	// Views are replaced or dropped entirely by a statement of GTIDSet. The value is true if that statement needs the view to exist.
	Views   map[ddl.Name]bool
	GTIDSet gtid.Set
}

// Contains reports whether definition is that of an unstable object, or of a trigger of one.
func (u *UnstableObjects) Contains(definition Definition) bool {
	name := definition.GetTableName()
	_, isView := u.Views[name]
	return isView || u.Tables.Contains(name) || slices.Contains(u.Programs, catalog.NewObjectKey(catalog.ObjectKind(definition.Kind), definition.Database, definition.Name))
}

// objectHistory has the names that DDL has changed, by the kind of the statements.
type objectHistory struct {
	tables, renamedTables map[ddl.Name]bool
	views                 map[ddl.Name]bool
	programs              map[catalog.ObjectKey]bool
	// otherDatabases are the targets of DDL on a database or on a trigger, whose table may be unknown.
	otherDatabases map[string]bool
}

func newObjectHistory() objectHistory {
	return objectHistory{
		tables: map[ddl.Name]bool{}, renamedTables: map[ddl.Name]bool{}, views: map[ddl.Name]bool{}, programs: map[catalog.ObjectKey]bool{}, otherDatabases: map[string]bool{},
	}
}

func (h objectHistory) addTarget(classification ddl.Classification, name ddl.Name, isRename bool) {
	switch object := classification.Object; {
	case object == catalog.ObjectView:
		if _, isKnown := h.views[name]; !isKnown {
			h.views[name] = classification.Action != ddl.ActionCreate && !classification.IsConditional
		}
	case classification.NamesTables():
		if h.tables[name] = true; isRename || classification.RenamesColumns {
			h.renamedTables[name] = true
		}
	case object == ddl.ObjectDatabase || object == catalog.ObjectTrigger:
		h.otherDatabases[name.Database] = true
	default:
		h.programs[catalog.NewObjectKey(object, name.Database, name.Name)] = true
	}
}

// listUnstable returns the changed objects of selection. definitions may have foreign keys that a rename has changed.
func (h objectHistory) listUnstable(selection Selection, definitions []Definition) (unstable UnstableObjects) {
	tables := slices.Collect(maps.Keys(h.tables))
	for _, definition := range definitions {
		if _, references, found := strings.Cut(definition.SQL, " REFERENCES "); found && definition.Kind == KindTable {
			for name := range h.renamedTables {
				if strings.Contains(strings.ToLower(references), strings.ToLower(catalog.QuoteIdentifier(name.Name))) {
					tables = append(tables, definition.getName())
				}
			}
		}
	}
	unstable.Tables = unstable.Tables.Union(slices.DeleteFunc(tables, func(name ddl.Name) bool { return !selection.IncludesTable(name) })...)
	unstable.Views = maps.Clone(h.views)
	maps.DeleteFunc(unstable.Views, func(name ddl.Name, _ bool) bool { return !selection.IncludesTable(name) || h.tables[name] })
	unstable.Programs = slices.DeleteFunc(slices.Collect(maps.Keys(h.programs)), func(key catalog.ObjectKey) bool { return !selection.IncludesDatabase(key.Database) })
	return unstable
}

// ReadStableSchema returns, as they were at the snapshot, the definitions that isRequired accepts and that are not unstable.
// Only DDL on a database or a trigger causes ErrDefinitionChanged. The objects in frequentlyChanged are read first.
func (s *Snapshot) ReadStableSchema(ctx context.Context, selection Selection, isRequired func(Definition) bool, frequentlyChanged map[ddl.Name]bool) (*Schema, UnstableObjects, error) {
	hasOtherChange := func(history *ddlHistory) bool {
		return containsSelected(history.objects.otherDatabases, selection.Databases)
	}
	schema, err := s.listSchemaUnless(ctx, selection, hasOtherChange)
	if err != nil {
		return nil, UnstableObjects{}, err
	}
	schema.Restrict(isRequired)
	var mutex sync.Mutex
	rejections := map[*Definition]error{}
	err = distributeBatches(ctx, s.Connections, listDefinitionBatches(schema, frequentlyChanged), func(conn *Conn, batch []*Definition) error {
		err := s.readDefinitionBatch(ctx, conn, batch)
		if GetErrorNumber(err) == 0 {
			return err
		}
		// An object may have been dropped since it was listed.
		for _, definition := range batch {
			if err := s.readDefinitionBatch(ctx, conn, []*Definition{definition}); GetErrorNumber(err) != 0 {
				mutex.Lock()
				rejections[definition] = err
				mutex.Unlock()
			} else if err != nil {
				return err
			}
		}
		return conn.ReleaseMetadataLocks(ctx)
	})
	var unstable UnstableObjects
	if err := s.confirmDictionaryRead(ctx, err, func(history *ddlHistory) bool {
		unstable = history.objects.listUnstable(selection, schema.Definitions)
		unstable.GTIDSet = s.watcher.seen.Clone()
		return hasOtherChange(history)
	}); err != nil {
		return nil, unstable, err
	}
	for definition, rejection := range rejections {
		if !unstable.Contains(*definition) {
			err = cmp.Or(err, rejection)
		}
	}
	if err != nil {
		return nil, unstable, s.confirmDictionaryRead(ctx, err, hasOtherChange)
	}
	schema.Restrict(func(definition Definition) bool { return !unstable.Contains(definition) })
	return schema, unstable, nil
}
