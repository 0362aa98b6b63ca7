package txn

import (
	"cmp"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/rowcodec"
)

// temporaryTables are those of one session. Like its locks they exist on the leader only and end with the epoch, because the
// session's writes, which may read them, then run on another node.
type temporaryTables struct {
	catalog *catalog.Catalog
	byID    map[uint32]*TemporaryTable
	// scope holds no lock. It names the epoch.
	scope *lockScope
}

// TemporaryCatalog returns the definitions of the session's temporary tables, or nil if it has none.
func (s *Session) TemporaryCatalog() *catalog.Catalog { return s.temporary.catalog }

// FindTemporaryTable returns the table with the ID of definition, or nil.
func (s *Session) FindTemporaryTable(definition *catalog.Table) *TemporaryTable {
	return s.temporary.byID[definition.ID]
}

// SetTemporaryTables makes next the TemporaryCatalog, and drops the tables that it lacks. added, unless nil, holds the rows of one of
// its tables from now on. A rollback does not undo the call.
func (s *Session) SetTemporaryTables(next *catalog.Catalog, added *TemporaryTable) error {
	scope, err := s.newScope()
	if err != nil {
		return ConvertError(err)
	}
	byID := map[uint32]*TemporaryTable{}
	if added != nil {
		byID[added.definition.ID] = added
	}
	for id, table := range s.temporary.byID {
		if next.TableByID(id) == nil || byID[id] != nil {
			table.Close()
		} else {
			byID[id] = table
		}
	}
	if s.temporary = (temporaryTables{}); len(byID) > 0 {
		s.temporary = temporaryTables{catalog: next, byID: byID, scope: scope}
	}
	return nil
}

func (s *Session) dropTemporaryTables() {
	for _, table := range s.temporary.byID {
		table.Close()
	}
	s.temporary = temporaryTables{}
}

// openTemporaryTable fails if a function that the statement calls has dropped the table.
func (t *Transaction) openTemporaryTable(definition *catalog.Table) (*TemporaryTable, error) {
	if t.dryRun != nil {
		return nil, ErrOutsideDryRun
	}
	t.hasUsedTable = true
	if table := t.options.Session.FindTemporaryTable(definition); t.err != nil || table != nil && table.definition == definition {
		return table, t.err
	}
	return nil, sqlerror.New(sqlerror.CannotReopenTable, "Can't reopen table: '%s'", definition.Name)
}

func (t *Transaction) getTemporaryRow(definition *catalog.Table, primaryKey []byte) ([]byte, error) {
	table, err := t.openTemporaryTable(definition)
	if err != nil {
		return nil, err
	}
	row, _ := table.entries.findChange(primaryKey)
	return row, t.handleError(table.entries.getError())
}

func (t *Transaction) scanTemporaryTable(definition *catalog.Table, index *catalog.Index, options ScanOptions) (*Cursor, error) {
	table, err := t.openTemporaryTable(definition)
	if err != nil {
		return nil, err
	}
	c := t.newCursor(definition, index, options)
	c.changes = table.entries.freeze()
	return c, c.openIterator(emptyStorage{})
}

// writeTemporaryRow is TemporaryTable.write within the transaction. It returns the new primary key.
func (t *Transaction) writeTemporaryRow(definition *catalog.Table, oldKey []byte, after rowcodec.Row) ([]byte, error) {
	table, err := t.openTemporaryTable(definition)
	if err != nil {
		return nil, err
	}
	written, err := table.write(oldKey, after)
	if err == nil {
		t.recordTemporaryChange(written)
	}
	return written.newKey, t.handleError(cmp.Or(table.entries.getError(), err))
}

func (t *Transaction) countTemporaryChanges() int {
	if len(t.temporaryChanges) == 0 {
		return 0
	}
	return t.temporaryChanges[len(t.temporaryChanges)-1].endCount
}

func (t *Transaction) recordTemporaryChange(change temporaryChange) {
	if table := change.table; table.spill == nil {
		table.heldChangeCount++
	} else {
		table.logChange(&change)
		change = temporaryChange{table: table, isLogged: true}
	}
	if change.startCount = t.countTemporaryChanges(); change.startCount > 0 {
		if last := &t.temporaryChanges[len(t.temporaryChanges)-1]; last.isLogged && last.table == change.table && !last.isPermanent {
			last.endCount++
			return
		}
	}
	change.endCount = change.startCount + 1
	t.temporaryChanges = append(t.temporaryChanges, change)
}

func (t *Transaction) updateTemporaryCounter(definition *catalog.Table, advance func(last uint64) (uint64, error)) (uint64, error) {
	table, err := t.openTemporaryTable(definition)
	if err != nil {
		return 0, err
	}
	value, err := advance(table.AutoIncrement)
	table.AutoIncrement = max(table.AutoIncrement, value)
	return table.AutoIncrement, err
}

// endTemporaryStatement exempts the statement's changes of MEMORY and MyISAM tables from a later rollback.
func (t *Transaction) endTemporaryStatement() {
	for i := len(t.temporaryChanges) - 1; i >= 0 && t.temporaryChanges[i].endCount > t.statement.start.temporaryCount; i-- {
		t.temporaryChanges[i].isPermanent = t.temporaryChanges[i].table.definition.Engine != "InnoDB"
	}
}

// undoTemporaryChanges undoes all but the first count changes.
func (t *Transaction) undoTemporaryChanges(count int) {
	for last := len(t.temporaryChanges) - 1; last >= 0 && t.temporaryChanges[last].endCount > count; last-- {
		change := &t.temporaryChanges[last]
		if change.undoTo(max(count, change.startCount)); count > change.startCount {
			return
		}
		t.temporaryChanges[last] = temporaryChange{}
		t.temporaryChanges = t.temporaryChanges[:last]
	}
}

func (t *Transaction) commitTemporaryChanges() {
	for i := range t.temporaryChanges {
		t.temporaryChanges[i].keep()
	}
	t.temporaryChanges = nil
}

// FindTemporaryDefinition returns nil if the session has no temporary table of that name.
func (s *Session) FindTemporaryDefinition(database, name string) *catalog.Table {
	if temporary := s.TemporaryCatalog(); temporary != nil {
		return temporary.Table(database, name)
	}
	return nil
}
