package engine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
)

// executeMaintenance reports the outcome for each table in rows, as MySQL does.
func (s *Session) executeMaintenance(ctx *expression.Context, f *frame, command *ast.Maintenance) error {
	if err := s.ImplicitCommit(ctx); err != nil {
		return err
	}
	s.engine.statistics.ResetStatistics()
	var rows []expression.Row
	for _, name := range command.Tables {
		name, err := s.qualify(name)
		if err == nil {
			_, err = s.findTables(ctx, generic.IfElse(command.Operation == "check", accounts.Select, accounts.Select|accounts.Insert), name)
		}
		add := func(kind, text string) {
			rows = append(rows, expression.Row{name.Database + "." + name.Name, command.Operation, kind, text})
		}
		s.engine.recordOpenedTable(name.Database, name.Name)
		var fault string
		if err == nil && command.Operation == "check" {
			fault, err = s.checkTable(ctx, name)
		}
		switch {
		case sqlerror.HasNumber(err, sqlerror.NoSuchTable):
			add("Error", convertError(ctx, err).Message)
			add("status", "Operation failed")
		case err != nil:
			return err
		case fault != "":
			add("Warning", fault)
			add("error", "Corrupt")
		case command.Operation == "repair" && !command.IsForPartitions:
			add("note", "The storage engine for the table doesn't support repair")
		case command.Operation == "optimize":
			add("note", "Table does not support optimize, because storage compacts itself")
			add("status", "OK")
		default:
			add("status", "OK")
		}
	}
	return s.sendListing(f, maintenanceColumns, rows...)
}

const maintenanceColumns = "Table,Op,Msg_type,Msg_text"

// maintainPartitions runs statement as DDL, which checks its names, and then maintains the whole table.
func (s *Session) maintainPartitions(ctx *expression.Context, f *frame, statement *ast.DDL) error {
	command := statement.PartitionMaintenance
	name, err := s.qualify(command.Tables[0])
	if err == nil {
		_, err = s.executeDDL(ctx, f, statement)
	}
	if err == nil {
		return s.executeMaintenance(ctx, f, command)
	}
	failure := convertError(ctx, err)
	if !slices.Contains([]uint16{sqlerror.NoSuchTable, sqlerror.WrongObject, sqlerror.PartitionManagementOnNonpartitioned, sqlerror.DropPartitionNonExistent, sqlerror.UnknownPartition}, failure.Number) {
		return err
	}
	table, message := name.Database+"."+name.Name, failure.Message
	if failure.Number == sqlerror.DropPartitionNonExistent {
		message = "Error in list of partitions to " + table
	}
	return s.sendListing(f, maintenanceColumns,
		expression.Row{table, command.Operation, "Error", message}, expression.Row{table, command.Operation, "status", "Operation failed"})
}

// checkTable reads every row and index entry on this node, which verifies their checksums, and compares the summaries of the entries.
func (s *Session) checkTable(ctx *expression.Context, name ast.Name) (fault string, err error) {
	err = s.runWithoutTransaction(ctx, func() error {
		schema, err := s.getCatalog(ctx)
		if err != nil {
			return err
		}
		table := s.findTable(schema, name)
		if table == nil {
			_, _, err := s.bindDefinitionQuery(ctx, nil, "SELECT * FROM "+catalog.QuoteQualifiedName(name.Database, name.Name))
			return err
		}
		expected := map[*catalog.Index]entrySummary{}
		var row rowcodec.Row
		var encoder rowcodec.EntryEncoder
		_, err = s.summarizeEntries(ctx, table, table.Primary, func(primaryKey, encoded []byte) (err error) {
			row, err = rowcodec.DecodeRow(row, table, encoded)
			for i := 0; i < len(table.Indexes) && err == nil; i++ {
				index := table.Indexes[i]
				expected[index] = expected[index].addEntries(primaryKey, len(encoder.Encode(table, index, row, primaryKey)))
			}
			return err
		})
		for _, index := range table.Indexes {
			if err != nil || index.IsHidden() {
				continue
			}
			var actual entrySummary
			if actual, err = s.summarizeEntries(ctx, table, index, nil); actual.count != expected[index].count {
				fault = fmt.Sprintf("Index '%s' contains %d entries, should be %d.", index.Name, actual.count, expected[index].count)
			} else if actual != expected[index] {
				fault = fmt.Sprintf("Index '%s' contains entries of other rows.", index.Name)
			}
		}
		return err
	})
	return fault, err
}

// entrySummary has the number of entries of an index, and the sum of the hashes of their primary keys.
type entrySummary struct {
	count   int
	hashSum uint64
}

func (e entrySummary) addEntries(primaryKey []byte, count int) entrySummary {
	return entrySummary{e.count + count, e.hashSum + uint64(count)*xxhash.Sum64(primaryKey)}
}

// summarizeEntries passes the row of each entry to visit, unless that is nil. It reads no row for a FULLTEXT index, which has
// an entry for each word.
func (s *Session) summarizeEntries(ctx *expression.Context, table *catalog.Table, index *catalog.Index, visit func(primaryKey, encoded []byte) error) (summary entrySummary, err error) {
	cursor, err := s.transaction.Scan(ctx, table, index, txn.ScanOptions{})
	if err != nil {
		return summary, err
	}
	for err == nil && cursor.Next(ctx) {
		if summary = summary.addEntries(cursor.PrimaryKey(), 1); index.Kind == catalog.IndexFullText {
			continue
		}
		var encoded []byte
		if encoded, err = cursor.Row(); err == nil && visit != nil {
			err = visit(cursor.PrimaryKey(), encoded)
		}
	}
	return summary, cmp.Or(cursor.Close(), err)
}
