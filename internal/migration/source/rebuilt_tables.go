package source

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/transload/transload/internal/catalog"
)

// MySQL 5.7 refuses a snapshot with error 1412 only if the copy of a rebuilt table was created after it. A snapshot that
// starts during the rebuild silently sees the rows that had been copied by then. The binlog cannot rule that out: it does not
// show the algorithm, and has OPTIMIZE TABLE late or not at all. So a snapshot notes InnoDB's IDs of such copies.

// innoDBTables has a row for each table or partition, named DATABASE/TABLE[#P#PARTITION] in the encoding of file names.
const innoDBTables = " FROM information_schema.INNODB_SYS_TABLES"

// encodedCharacterPattern matches a character that this encoding replaces with a sequence that starts with @.
var encodedCharacterPattern = regexp.MustCompile(`\W`)

// startAndListRebuilds calls start, which starts the snapshot's transactions, and sets incompleteTableIDs.
func (s *Snapshot) startAndListRebuilds(ctx context.Context, start func() error) error {
	conn := s.Connections[0]
	if !conn.Profile().ShowsPartlyRebuiltTables {
		return start()
	}
	before, err := conn.QueryRow(ctx, "SELECT GROUP_CONCAT(IF(NAME LIKE '%/#sql%', TABLE_ID, NULL)), MAX(TABLE_ID)"+innoDBTables, 2)
	if err != nil {
		return err
	}
	if err := start(); err != nil {
		return err
	}
	created, err := conn.QueryRow(ctx, "SELECT GROUP_CONCAT(TABLE_ID)"+innoDBTables+" WHERE TABLE_ID > "+before[1], 1)
	if err != nil {
		return err
	}
	s.incompleteTableIDs = strings.Trim(before[0]+","+created[0], ",")
	return nil
}

// rejectIncompleteTable returns ErrDefinitionChanged if table was being rebuilt when the snapshot started.
func (s *Snapshot) rejectIncompleteTable(ctx context.Context, table *catalog.Table) error {
	if s.incompleteTableIDs == "" {
		return nil
	}
	return s.watcher.useControl(func(control *Conn) error {
		// The file name of a reserved word ends in @@@.
		rows, err := control.Query(ctx, fmt.Sprintf("SELECT 1%s WHERE TABLE_ID IN (%s) AND REPLACE(SUBSTRING_INDEX(NAME, '#', 1), '@@@', '') LIKE '%s/%s'",
			innoDBTables, s.incompleteTableIDs, encodedCharacterPattern.ReplaceAllString(table.Database, "@%"), encodedCharacterPattern.ReplaceAllString(table.Name, "@%")))
		if len(rows) > 0 {
			return fmt.Errorf("table %s was being rebuilt when the snapshot started: %w", table.QualifiedName(), ErrDefinitionChanged)
		}
		return err
	})
}
