package txn

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

type savepoint struct {
	name          string
	mark          Mark
	readLockCount int
	// precedesFirstUse is true if the transaction had used no table.
	precedesFirstUse bool
}

// hasName ignores case and accents, as MySQL does.
func (s savepoint) hasName(name string) bool {
	return catalog.CollationUTF8MB3General.Implementation().Collate([]byte(s.name), []byte(name), false) == 0
}

// Mark is a position in the changes of a transaction.
type Mark struct{ count, temporaryCount int }

func (m *Mark) limitTo(limit Mark) {
	*m = Mark{min(m.count, limit.count), min(m.temporaryCount, limit.temporaryCount)}
}

// BeginClientStatement precedes a statement of the client, which is several statements of the transaction if it is CALL.
func (t *Transaction) BeginClientStatement() { t.clientStatementStart = t.Mark() }

// UndoClientStatement undoes the changes since BeginClientStatement, or all of them in a transaction that began later.
func (t *Transaction) UndoClientStatement() {
	t.RollbackTo(t.clientStatementStart)
	for i := range t.savepoints {
		t.savepoints[i].mark.limitTo(t.clientStatementStart)
	}
}

// Mark returns the current position.
func (t *Transaction) Mark() Mark { return Mark{t.changes.count, t.countTemporaryChanges()} }

// RollbackTo undoes the changes after mark. As in InnoDB, their locks stay.
func (t *Transaction) RollbackTo(mark Mark) {
	if t.dryRun != nil {
		return
	}
	t.undoTemporaryChanges(mark.temporaryCount)
	t.statement.start.limitTo(mark)
	t.clientStatementStart.limitTo(mark)
	if mark.count < t.changes.count {
		t.changes.truncate(mark.count)
		t.scope.changeCount.Store(int64(mark.count))
		t.lastRead.key = nil
		t.lockedRows.withdrawAllRows()
		t.restoreDependency()
	}
}

func (t *Transaction) findSavepoint(name string) (int, error) {
	index := slices.IndexFunc(t.savepoints, func(s savepoint) bool { return s.hasName(name) })
	if index < 0 {
		return 0, sqlerror.New(sqlerror.RoutineDoesNotExist, "SAVEPOINT %s does not exist", name)
	}
	return index, nil
}

// ListSavepoints returns the names of the savepoints, oldest first, and how many of Session.ListReadLocks precede each.
func (t *Transaction) ListSavepoints() (names []string, readLockCounts []int) {
	for _, s := range t.savepoints {
		names, readLockCounts = append(names, s.name), append(readLockCounts, s.readLockCount)
	}
	return names, readLockCounts
}

// SetRestartable states whether MySQL is known to have started no InnoDB transaction so far, unless a table was used through t.
// Only then can a rollback to a new savepoint release the locks.
func (t *Transaction) SetRestartable(isRestartable bool) { t.isRestartable = isRestartable }

// SetSavepoint is SAVEPOINT. It replaces a savepoint of the same name.
func (t *Transaction) SetSavepoint(name string) {
	t.savepoints = slices.DeleteFunc(t.savepoints, func(s savepoint) bool { return s.hasName(name) })
	added := savepoint{name: name, mark: t.Mark(), readLockCount: t.options.Session.countReadLocks()}
	// A READ ONLY transaction may have a part on another node, and LOCK TABLES counts as a use.
	added.precedesFirstUse = t.isRestartable && !t.options.ReadOnly && !t.hasUsedTable && t.scope == nil && t.snapshot == nil && added.mark == (Mark{}) && added.readLockCount == 0 &&
		t.options.Session != nil && t.options.Session.tables == nil
	t.savepoints = append(t.savepoints, added)
}

// RollbackToSavepoint is ROLLBACK TO SAVEPOINT. It removes the later savepoints and, as in MySQL, the metadata locks of later plain reads.
// At a savepoint before the first use of a table, MySQL also ends InnoDB's transaction with its locks and snapshot. continued is
// then a new transaction with the remaining savepoints, and otherwise t.
func (t *Transaction) RollbackToSavepoint(name string) (continued *Transaction, err error) {
	index, err := t.findSavepoint(name)
	if err != nil {
		return t, err
	}
	remaining := t.savepoints[:index+1]
	if remaining[index].precedesFirstUse {
		t.Rollback()
		t = t.manager.Begin(t.options)
		t.isRestartable = true
	} else {
		t.RollbackTo(remaining[index].mark)
		t.options.Session.truncateReadLocks(remaining[index].readLockCount)
	}
	t.savepoints = remaining
	return t, nil
}

// ReleaseSavepoint is RELEASE SAVEPOINT. It also removes the later savepoints.
func (t *Transaction) ReleaseSavepoint(name string) error {
	index, err := t.findSavepoint(name)
	if err == nil {
		t.savepoints = t.savepoints[:index]
	}
	return err
}
