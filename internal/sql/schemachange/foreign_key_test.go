package schemachange_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
)

func (m *tableModel) deleteParent(id int) {
	table := m.getTable("parent")
	change := m.newInsert(table, m.parseRow(table, fmt.Sprint(id)))
	change.Before, change.After = change.After, nil
	m.commitRows([]logentry.RowChange{change})
}

func (m *tableModel) setValue(id, value int) {
	values := maps.Clone(m.values)
	values[id] = value
	require.NoError(m.t, m.commitValues(values, id))
}

// The row with id 0 refers to the parent 1, and is scanned before the writes.
func TestNewForeignKeyIsCheckedAgainstConcurrentWritesOfBothTables(t *testing.T) {
	t.Parallel()
	const absentID = 5000
	for name, c := range map[string]struct {
		write   func(*tableModel)
		isValid bool
	}{
		"parent of a scanned row deleted":    {func(m *tableModel) { m.deleteParent(1) }, false},
		"parent of an unscanned row deleted": {func(m *tableModel) { m.deleteParent(modelRowCount) }, false},
		"scanned row gets an absent parent":  {func(m *tableModel) { m.setValue(0, absentID) }, false},
		"child moves before the deletion":    {func(m *tableModel) { m.setValue(0, absentID); m.deleteParent(1); m.setValue(0, 2) }, true},
		"parent returns":                     {func(m *tableModel) { m.deleteParent(1); m.insert("parent", "1") }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, statement := range []statementCase{
				{definition: keyedDefinition}, {definition: "(id int primary key, a int, KEY (a))"}, {definition: keyedDefinition, clauses: "MODIFY id bigint, "},
			} {
				m := newTableModel(t, statement.definition, 0)
				require.NoError(t, m.execute("CREATE TABLE parent (id int primary key)"))
				m.insert("parent", formatLines(modelRowCount+1, func(id int) string { return fmt.Sprint(id) })...)
				request, readCount := m.interruptStatement(statement.clauses+"ADD FOREIGN KEY (a) REFERENCES parent (id)", true)
				c.write(m)
				if err := m.executeRequest(request); c.isValid {
					require.NoError(t, err)
				} else {
					requireErrorNumber(t, sqlerror.NoReferencedRow, err)
				}
				require.Less(t, readCount.Load(), int64(modelRowCount/2))
				require.Len(t, m.readLines("t"), modelRowCount)
			}
		})
	}
}
