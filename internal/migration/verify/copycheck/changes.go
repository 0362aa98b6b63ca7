package copycheck

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/types/rowcodec"
)

// keyOverheadBytes is the memory of a changedKey and its map entry, without the key's bytes.
const keyOverheadBytes = 200

// changedKey is a row that must be compared with the source.
type changedKey struct {
	// key is that of the row in scan.GetLookupTable, and bound has its values.
	key   string
	bound scan.Bound
	// lastGTID is the last transaction that has changed the row. It is zero for the bound of a range.
	lastGTID gtid.GTID
	// mismatch is set once a lookup after that transaction has not found the row equal.
	mismatch *mismatch
}

// mismatch describes a lookup without a snapshot, which may have seen a later change.
type mismatch struct {
	// checkedSet precedes the row's change, and executedSet is the source's set after the lookup.
	checkedSet, executedSet gtid.Set
}

// changeSet is what the binlog says has changed. It shares only the parser of row images with the stream: it
// has no part in the stream's filter, its cascades, its batches or its reading of DDL.
type changeSet struct {
	limitBytes int64

	mutex sync.Mutex
	// observedSet has the transactions that were added completely.
	observedSet gtid.Set
	// keys and excludedTableIDs are indexed by catalog.Table.ID. An excluded table needs a full comparison.
	keys             map[uint32]map[string]*changedKey
	excludedTableIDs map[uint32]bool
	memoryBytes      int64
	// reportExclusion is called once for each excluded table.
	reportExclusion func(tableID uint32, cause string)

	decoder   binlog.RowsDecoder
	keyRow    rowcodec.Row
	keyBuffer []byte
}

// addTransaction takes the latest catalog. That has every table with a range that was copied before the transaction.
func (s *changeSet) addTransaction(transaction *binlog.Transaction, schema *catalog.Catalog) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if transaction.Statement != nil && !transaction.Statement.IsTemporaryTableDrop() {
		s.excludeNamedTables(transaction.Statement.SQL, schema)
	}
	if len(transaction.StatementWrites) > 0 {
		s.excludeAllTables(schema, "a write was logged as a statement")
	}
	for index := range transaction.RowsEvents {
		event := &transaction.RowsEvents[index]
		table := schema.Table(event.Table.Database, event.Table.Name)
		switch {
		case table == nil:
		case scan.GetLookupTable(table) == nil:
			s.excludeTable(table.ID, "it has changed, and no index can select its rows")
		case transaction.XID != "": // The rows take effect under a later GTID.
			s.excludeTable(table.ID, "an XA transaction has changed it")
		}
		s.addEvent(transaction.GTID, event, table, schema)
	}
	if !transaction.HasMore {
		s.observedSet.Add(transaction.GTID)
	}
}

// excludeNamedTables excludes each table of whose name statement has all ASCII words.
func (s *changeSet) excludeNamedTables(statement string, schema *catalog.Catalog) {
	words := listWords(statement)
	if len(words) > 0 && words[0] == "analyze" {
		return
	}
	slices.Sort(words)
	isAbsent := func(word string) bool {
		_, isFound := slices.BinarySearch(words, word)
		return !isFound
	}
	for _, table := range schema.AllTables() {
		if !slices.ContainsFunc(listWords(table.Name), isAbsent) {
			s.excludeTable(table.ID, "DDL names it")
		}
	}
}

func listWords(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(character rune) bool {
		return character != '_' && (character > unicode.MaxASCII || !unicode.IsLetter(character) && !unicode.IsDigit(character))
	})
}

// addEvent takes a nil table if the cluster lacks it.
func (s *changeSet) addEvent(id gtid.GTID, event *binlog.RowsEvent, table *catalog.Table, schema *catalog.Catalog) {
	var actions []catalog.Reference
	if event.Operation != binlog.OperationInsert {
		for _, reference := range schema.ReferencingForeignKeys(&catalog.Table{Database: event.Table.Database, Name: event.Table.Name}) {
			isDelete := event.Operation == binlog.OperationDelete
			if isDelete && reference.ForeignKey.OnDelete.ChangesChild() || !isDelete && reference.ForeignKey.OnUpdate.ChangesChild() {
				actions = append(actions, reference)
			}
		}
	}
	if table != nil && s.excludedTableIDs[table.ID] && len(actions) == 0 {
		return
	}
	mayCascade := table == nil || event.Operation == binlog.OperationDelete
	if table != nil {
		changesReferencedColumn, err := s.addRows(id, event, table, actions)
		if mayCascade = mayCascade || changesReferencedColumn || err != nil; err != nil {
			s.excludeTable(table.ID, err.Error())
		}
	}
	if mayCascade {
		s.excludeDescendants(actions, schema, map[uint32]bool{})
	}
}

func (s *changeSet) addRows(id gtid.GTID, event *binlog.RowsEvent, table *catalog.Table, actions []catalog.Reference) (changesReferencedColumn bool, err error) {
	if err := s.decoder.Reset(event, table); err != nil {
		return false, err
	}
	before, after := &s.decoder.Before, &s.decoder.After
	table = cmp.Or(scan.GetLookupTable(table), table)
	isChanged := func(columnIndex int) bool {
		return columnIndex < 0 || after.IsPresent(columnIndex) && (!before.IsPresent(columnIndex) ||
			(before.Row[columnIndex] == nil) != (after.Row[columnIndex] == nil) || !slices.Equal(before.Row[columnIndex], after.Row[columnIndex]))
	}
	for {
		if hasRow, err := s.decoder.Next(); !hasRow {
			return changesReferencedColumn, err
		}
		s.keyRow = append(s.keyRow[:0], make(rowcodec.Row, len(table.Columns))...)
		if event.Operation != binlog.OperationInsert {
			s.addImage(table, before, id)
		}
		if event.Operation == binlog.OperationDelete {
			continue
		}
		if event.Operation == binlog.OperationInsert || slices.ContainsFunc(table.Primary.Parts, func(part catalog.IndexPart) bool { return isChanged(part.Column) }) {
			s.addImage(table, after, id)
		}
		for _, action := range actions {
			for _, name := range action.ForeignKey.ReferencedColumns {
				changesReferencedColumn = changesReferencedColumn || isChanged(table.FindColumn(name))
			}
		}
	}
}

// addImage adds the key of image. The parts that it omits are those of the previous image of the same row.
func (s *changeSet) addImage(table *catalog.Table, image *binlog.Image, id gtid.GTID) {
	if s.excludedTableIDs[table.ID] {
		return
	}
	for _, part := range table.Primary.Parts {
		if image.IsPresent(part.Column) {
			s.keyRow[part.Column] = image.Row[part.Column]
		}
		if s.keyRow[part.Column] == nil {
			s.excludeTable(table.ID, "a row image lacks the value of a key column")
			return
		}
	}
	s.keyBuffer = rowcodec.AppendPrimaryKey(s.keyBuffer[:0], table, s.keyRow)
	s.addKey(table.ID, &changedKey{key: string(s.keyBuffer), bound: scan.NewBound(table, s.keyRow), lastGTID: id})
}

// addKey replaces an earlier change of the row. At the memory limit, it excludes the table with the most keys.
func (s *changeSet) addKey(tableID uint32, added *changedKey) {
	if s.excludedTableIDs[tableID] {
		return
	}
	if s.keys[tableID] == nil {
		s.keys[tableID] = map[string]*changedKey{}
	}
	keys := s.keys[tableID]
	previousCount := len(keys)
	keys[added.key] = added
	if s.memoryBytes += int64(len(keys)-previousCount) * added.getMemoryBytes(); s.memoryBytes <= s.limitBytes {
		return
	}
	for id, other := range s.keys {
		if len(other) > len(s.keys[tableID]) {
			tableID = id
		}
	}
	s.excludeTable(tableID, "too many of its rows have changed at once")
}

func (k *changedKey) isBound() bool { return k.lastGTID == gtid.GTID{} }

func (s *changeSet) listPendingBounds() (bounds []pendingBound) {
	for tableID, keys := range s.keys {
		for _, key := range keys {
			if key.isBound() {
				bounds = append(bounds, pendingBound{tableID, []byte(key.key), key.bound})
			}
		}
	}
	return bounds
}

func (k *changedKey) getMemoryBytes() int64 { return int64(keyOverheadBytes + 2*len(k.key)) }

// removeKey does nothing if a later change has replaced removed.
func (s *changeSet) removeKey(tableID uint32, removed *changedKey) {
	if s.keys[tableID][removed.key] == removed {
		delete(s.keys[tableID], removed.key)
		s.memoryBytes -= removed.getMemoryBytes()
	}
}

func (s *changeSet) excludeDescendants(references []catalog.Reference, schema *catalog.Catalog, isVisited map[uint32]bool) {
	for _, reference := range references {
		if child := reference.Child; reference.ForeignKey.ChangesChild() && !isVisited[child.ID] {
			isVisited[child.ID] = true
			s.excludeTable(child.ID, "a change may have cascaded to it")
			s.excludeDescendants(schema.ReferencingForeignKeys(child), schema, isVisited)
		}
	}
}

func (s *changeSet) excludeAllTables(schema *catalog.Catalog, cause string) {
	for _, table := range schema.AllTables() {
		s.excludeTable(table.ID, cause)
	}
}

func (s *changeSet) excludeTable(tableID uint32, cause string) {
	if s.excludedTableIDs[tableID] {
		return
	}
	for _, key := range s.keys[tableID] {
		s.memoryBytes -= key.getMemoryBytes()
	}
	delete(s.keys, tableID)
	s.excludedTableIDs[tableID] = true
	s.reportExclusion(tableID, cause)
}

// update runs change, which may use any field or method but addTransaction.
func (s *changeSet) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}
