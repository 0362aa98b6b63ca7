package statement

import (
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

// MissingProgramsRecordName exists while the catalog may lack triggers or routines of the source. Its value is the cause.
const MissingProgramsRecordName = "migration/missing_programs"

const (
	maxCauseLength        = 1000
	placeholderColumnName = "not_copied_yet"
)

// Invalidation names what must be copied from the source again. As an error, it makes the resolver
// commit the invalidation and then resolve the transaction again, without those tables.
type Invalidation struct {
	// Tables may also name views, and tables that the catalog lacks. Such a name gets a placeholder table.
	Tables []ddl.Name
	// Programs are triggers and routines, which the catalog may lack.
	Programs []catalog.ObjectKey
	Cause    string
	// MayCascade adds the tables that referential actions reach from Tables.
	MayCascade bool
	// IsBlocked leaves the copy to the operator, and IsRequested is the operator's request.
	IsBlocked, IsRequested bool
	// IsDivergence means that the cluster's table is not a past state of the source's.
	IsDivergence bool
}

func (i *Invalidation) Error() string { return i.Cause }

// ListReferences returns the foreign keys that reference parent, which schema need not have.
func ListReferences(schema *catalog.Catalog, parent ddl.Name) []catalog.Reference {
	return schema.ReferencingForeignKeys(&catalog.Table{Database: parent.Database, Name: parent.Name})
}

// AddToTransaction adds the changes of schema that the invalidation needs, which may be none.
func (i *Invalidation) AddToTransaction(transaction *logentry.Transaction, schema *catalog.Catalog, selection source.Selection) error {
	change := &catalog.Change{BaseVersion: schema.Version, LastID: schema.LastID, DropObjects: slices.Clone(i.Programs)}
	isVisited := map[ddl.Name]bool{}
	for queue := slices.Clone(i.Tables); len(queue) > 0; queue = queue[1:] {
		name := queue[0]
		if isVisited[name] {
			continue
		}
		isVisited[name] = true
		for _, reference := range ListReferences(schema, name) {
			if i.MayCascade && reference.ForeignKey.ChangesChild() {
				queue = append(queue, ddl.GetTableName(reference.Child))
			}
		}
		if !selection.IncludesTable(name) {
			continue
		}
		table := schema.Table(name.Database, name.Name)
		if table == nil {
			var err error
			if table, err = planPlaceholder(change, schema, name); err != nil {
				return err
			}
		}
		if mark := i.AdvanceMark(table.Recopy); mark != table.Recopy {
			change.PutTables = append(change.PutTables, table.WithRecopy(mark))
		}
	}
	if len(i.Programs) > 0 {
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: MissingProgramsRecordName, Value: []byte(i.Cause)})
	}
	if len(change.PutTables)+len(change.DropObjects) > 0 {
		transaction.Catalog = change
	}
	return nil
}

// AdvanceMark returns previous, which may be nil, if it needs no change.
func (i *Invalidation) AdvanceMark(previous *catalog.Recopy) *catalog.Recopy {
	mark := &catalog.Recopy{State: catalog.RecopyPending, Cause: fmt.Sprintf("%.*s", maxCauseLength, i.Cause)}
	if i.IsBlocked {
		mark.State = catalog.RecopyBlocked
	}
	switch {
	case previous == nil:
	case previous.State == catalog.RecopyRunning:
		mark.RestartCount = previous.RestartCount + 1
	case !i.IsRequested:
		return previous
	}
	return mark
}

// planPlaceholder returns an empty table that holds the mark of name, and adds what it requires to change.
func planPlaceholder(change *catalog.Change, schema *catalog.Catalog, name ddl.Name) (*catalog.Table, error) {
	database := &catalog.Database{Name: name.Database, Collation: catalog.CollationDefault}
	isolated, err := catalog.New().Apply(&catalog.Change{LastID: change.LastID, PutDatabases: []*catalog.Database{database}})
	if err != nil {
		return nil, err
	}
	result, err := ddl.Plan(isolated, ddl.Session{Origin: ddl.OriginDefinition},
		"CREATE TABLE "+catalog.QuoteQualifiedName(name.Database, name.Name)+" ("+placeholderColumnName+" INT PRIMARY KEY)")
	if err != nil {
		return nil, err
	}
	if schema.Database(name.Database) == nil {
		change.PutDatabases = append(change.PutDatabases, database)
	}
	change.LastID = result.Change.LastID
	change.DropObjects = append(change.DropObjects, catalog.NewObjectKey(catalog.ObjectView, name.Database, name.Name))
	return result.Change.PutTables[0], nil
}

// IsPlaceholder reports whether table only holds the mark of an Invalidation.
func IsPlaceholder(table *catalog.Table) bool {
	return table.IsInvalid() && table.Columns[0].Name == placeholderColumnName
}
