package txn

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
)

// READ COMMITTED has no snapshot on which to repeat a read whose lock DDL has passed. Each lock therefore keeps the definition that
// its first read used, and a later statement fails if the name has other rows, columns or text.

// ReadLock is a retained lock of LockForRead as it moves between nodes.
type ReadLock struct {
	Name TableLock
	// DefinitionHash is 0 if no statement in READ COMMITTED has succeeded with the lock.
	DefinitionHash uint64
}

// readDefinition has the catalog of a read on this node, or the hash from another node. It is zero before the first read has succeeded.
type readDefinition struct {
	schema *catalog.Catalog
	hash   uint64
}

// getHash returns 0 if the definition of name is unknown.
func (d *readDefinition) getHash(name TableLock) uint64 {
	if d.hash != 0 || d.schema == nil {
		return d.hash
	}
	if table := d.schema.Table(name.Database, name.Name); table != nil {
		d.hash = hashTableDefinition(table)
	} else if object := name.findObject(d.schema); object != nil {
		d.hash = hashObjectDefinition(object)
	}
	return d.hash
}

// hashTableDefinition covers what decides the rows and columns of a read. Nodes of different releases compare its results.
func hashTableDefinition(table *catalog.Table) uint64 {
	encoded, _ := json.Marshal(table.Partitioning) // It has only strings and numbers.
	encoded = fmt.Appendf(encoded, "%d", table.Primary.ID)
	for index := range table.Columns {
		encoded = fmt.Appendf(encoded, "%q%d", table.Columns[index].Name, findCell(table, index))
	}
	return xxhash.Sum64(encoded)
}

func hashObjectDefinition(object *catalog.Object) uint64 { return xxhash.Sum64String(object.SQL) }

// ListReadLocks returns the retained locks of LockForRead.
func (s *Session) ListReadLocks() (locks []ReadLock) {
	for index, name := range s.readNames {
		locks = append(locks, ReadLock{name, s.readDefinitions[index].getHash(name)})
	}
	return locks
}

// AdoptReadLocks adds the result of ListReadLocks on the node that has run reads of the open transaction. The locks then last even if
// that node stalls, and end at the right savepoint.
func (s *Session) AdoptReadLocks(locks []ReadLock) {
	for _, adopted := range locks {
		index := slices.Index(s.readNames, adopted.Name)
		if index < 0 {
			index = len(s.readNames)
			s.addReadLocks([]TableLock{adopted.Name})
		}
		if s.readDefinitions[index] == (readDefinition{}) {
			s.readDefinitions[index].hash = adopted.DefinitionHash
		}
	}
}

// hasStatementSnapshots reports whether the transaction, which may be open on the leader, is in READ COMMITTED.
func (t *Transaction) hasStatementSnapshots() bool {
	session := t.options.Session
	if session != nil && session.shared != nil {
		return session.shared.Index == 0
	}
	return session != nil && t.options.Isolation == ReadCommitted
}

// recordReadCatalog ends a successful statement. A failed one may have been planned before its locks.
func (t *Transaction) recordReadCatalog() {
	if !t.hasStatementSnapshots() {
		return
	}
	for index, definition := range t.options.Session.readDefinitions {
		if definition == (readDefinition{}) {
			t.options.Session.readDefinitions[index].schema = t.statement.catalog
		}
	}
}

// CheckEarlierReads fails in READ COMMITTED if DDL has passed the transaction's lock on one of tables or objects, and has given that
// name other rows, columns or text.
func (t *Transaction) CheckEarlierReads(tables []*catalog.Table, objects []*catalog.Object) error {
	if !t.hasStatementSnapshots() {
		return nil
	}
	for _, table := range tables {
		if table.IsTemporary() {
			continue
		}
		if err := t.checkEarlierRead(TableLock{table.Database, table.Name, true}, func() uint64 { return hashTableDefinition(table) }); err != nil {
			return err
		}
	}
	for _, object := range objects {
		if err := t.checkEarlierRead(NewObjectLock(object.Kind, object.Database, object.Name), func() uint64 { return hashObjectDefinition(object) }); err != nil {
			return err
		}
	}
	return nil
}

func (t *Transaction) checkEarlierRead(name TableLock, hashCurrentDefinition func() uint64) error {
	session, current := t.options.Session, t.statement.catalog
	if shared := session.shared; shared != nil && current != nil && shared.StartCatalog != nil && shared.StartCatalog != current &&
		name.isRedefined(shared.StartCatalog, current) {
		return commit.ErrNotLeader // Only the leader knows of all earlier reads.
	}
	index := slices.Index(session.readNames, name)
	if index < 0 || current != nil && session.readDefinitions[index].schema == current {
		return nil
	}
	if earlier := session.readDefinitions[index].getHash(name); earlier != 0 && earlier != hashCurrentDefinition() {
		return errReadLockPassed
	}
	return nil
}
