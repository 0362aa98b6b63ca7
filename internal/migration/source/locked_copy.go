package source

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

const (
	// MaximumLockedCopyBytes bounds the total size, with indexes, of the tables in a lockedCopy.
	MaximumLockedCopyBytes = 4 << 20
	// lockedCopyTimeout bounds the wait of their writers. If this process pauses, lockSessionSetup adds up to one second.
	lockedCopyTimeout = 900 * time.Millisecond
)

// lockedCopy gives a snapshot the rows of small MyISAM and MEMORY tables, whose engines keep no versions. One session
// holds a read lock on them while the snapshot starts, and copies them to temporary tables that then hide the originals.
type lockedCopy struct {
	tables []ddl.Name
	conn   *Conn
	// isInUse has an element while a read uses conn.
	isInUse chan struct{}
}

// ListLockedCopyTables returns the MyISAM and MEMORY tables that isSelected, or none if they exceed MaximumLockedCopyBytes.
func (c *Conn) ListLockedCopyTables(ctx context.Context, isSelected func(ddl.Name) bool) (tables []ddl.Name, err error) {
	totalBytes := 0
	err = c.VisitLockedCopyCandidates(ctx, isSelected, func(name ddl.Name, byteCount int) bool {
		tables, totalBytes = append(tables, name), totalBytes+byteCount
		return totalBytes <= MaximumLockedCopyBytes
	})
	if err != nil || totalBytes > MaximumLockedCopyBytes {
		return nil, err
	}
	return tables, nil
}

// VisitLockedCopyCandidates calls visit, until it returns false, with the size of each MyISAM and MEMORY table without partitions that isSelected.
func (c *Conn) VisitLockedCopyCandidates(ctx context.Context, isSelected func(ddl.Name) bool, visit func(name ddl.Name, byteCount int) bool) error {
	if isSelected == nil || !c.profile.HasStorageEngines {
		return nil
	}
	// Without a size, this query opens no table.
	rows, err := c.Query(ctx, "SELECT TABLE_SCHEMA, TABLE_NAME FROM information_schema.TABLES WHERE ENGINE IN ('MyISAM', 'MEMORY') "+
		"AND TABLE_SCHEMA NOT IN ("+FormatStringList(catalog.ListSystemDatabases())+")")
	if err == nil && len(rows) > 0 {
		err = c.Execute(ctx, DisableStatisticsCache)
	}
	if err != nil {
		return err
	}
	for _, row := range rows {
		name := ddl.Name{Database: row[0], Name: row[1]}
		if !isSelected(name) {
			continue
		}
		sizes, err := c.Query(ctx, "SELECT DATA_LENGTH + INDEX_LENGTH FROM information_schema.TABLES WHERE TABLE_SCHEMA = "+
			catalog.QuoteString(name.Database)+" AND TABLE_NAME = "+catalog.QuoteString(name.Name)+
			" AND CREATE_OPTIONS NOT LIKE '%partitioned%'") // A temporary table cannot have partitions.
		if err != nil {
			return err
		}
		for _, size := range sizes {
			if byteCount, _ := strconv.Atoi(size[0]); !visit(name, byteCount) { // NULL stays zero.
				return nil
			}
		}
	}
	return nil
}

// startWithLockedCopy calls start, which starts the snapshot's transactions, under a read lock on the tables that isSelected.
func (s *Snapshot) startWithLockedCopy(ctx context.Context, isSelected func(ddl.Name) bool, start func(context.Context) error) error {
	tables, err := s.Connections[0].ListLockedCopyTables(ctx, isSelected)
	if err != nil {
		return err
	} else if len(tables) == 0 {
		return start(ctx)
	}
	conn, err := Connect(ctx, s.config)
	if err != nil {
		return err
	}
	s.lockedCopy = lockedCopy{tables: tables, conn: conn, isInUse: make(chan struct{}, 1)}
	isStarted := false
	stagingTables, err := s.lockedCopy.createStagingTables(ctx)
	if err == nil {
		err = s.rejectNewTables(ctx, isSelected)
	}
	if err == nil {
		err = s.lockedCopy.copyRows(ctx, stagingTables, func(ctx context.Context) error {
			err := start(ctx)
			isStarted = err == nil
			return err
		})
	}
	if number := GetErrorNumber(err); number == sqlerror.NoSuchTable || number == sqlerror.UnknownDatabase {
		return fmt.Errorf("DDL has removed a MyISAM or MEMORY table (%s): %w", err.Error(), ErrRetry)
	} else if IsAccessDenied(err) {
		// A verification then reads the latest rows, and RejectNontransactionalTables stops a load.
		conn.Close()
		if s.lockedCopy = (lockedCopy{}); !isStarted {
			return start(ctx)
		}
	} else if err != nil {
		return fmt.Errorf("copy the MyISAM and MEMORY tables under a lock, which ALTER TABLE ... ENGINE=InnoDB would avoid: %w", err)
	}
	return nil
}

// rejectNewTables returns ErrRetry if s.lockedCopy lacks a table, because DDL has run since the tables were listed.
func (s *Snapshot) rejectNewTables(ctx context.Context, isSelected func(ddl.Name) bool) error {
	tables, err := s.Connections[0].ListLockedCopyTables(ctx, func(name ddl.Name) bool {
		return isSelected(name) && !slices.Contains(s.lockedCopy.tables, name)
	})
	if len(tables) > 0 {
		return fmt.Errorf("DDL has created %s: %w", catalog.QuoteQualifiedName(tables[0].Database, tables[0].Name), ErrRetry)
	}
	return err
}

// stagingTable is the temporary table that receives the rows of original under the lock.
type stagingTable struct {
	// original and name are quoted.
	original, name string
	// definition is the result of readDefinition when the table was created.
	definition string
	columns    []string
}

func (t stagingTable) formatCopy(to, from string) string {
	return fmt.Sprintf("INSERT INTO %s (%s) SELECT %[2]s FROM %s", to, catalog.JoinIdentifiers(t.columns, ", "), from)
}

// createStagingTables locks one table at a time, because its DDL takes several milliseconds for each.
func (l lockedCopy) createStagingTables(ctx context.Context) ([]stagingTable, error) {
	setup := "SET SESSION max_heap_table_size = GREATEST(@@max_heap_table_size, 16 << 20)"
	if l.conn.Profile().LogsTemporaryTableDrops {
		setup += ", " + LogBinVariable + " = 0"
	}
	if err := l.conn.Execute(ctx, setup); err != nil {
		return nil, err
	}
	stagingTables := make([]stagingTable, len(l.tables))
	for index, table := range l.tables {
		staging := &stagingTables[index]
		staging.original = catalog.QuoteQualifiedName(table.Database, table.Name)
		staging.name = catalog.QuoteQualifiedName(table.Database, fmt.Sprint("transload_locked_copy_", index))
		if err := l.runUnderLock(ctx, stagingTables[index:index+1], func() error { return l.createStagingTable(ctx, staging) }); err != nil {
			return nil, err
		}
	}
	return stagingTables, nil
}

// copyRows calls start and fills stagingTables under one lock on all tables.
func (l lockedCopy) copyRows(ctx context.Context, stagingTables []stagingTable, start func(context.Context) error) error {
	err := l.runUnderLock(ctx, stagingTables, func() error {
		err := start(ctx)
		for index := 0; index < len(stagingTables) && err == nil; index++ {
			err = l.fillStagingTable(ctx, stagingTables[index])
		}
		return err
	})
	if err != nil {
		return err
	}
	// A second copy gets the original's name, because a rename would need INSERT and CREATE on the original.
	return l.runInCopyMode(ctx, func() (err error) {
		for index := 0; index < len(stagingTables) && err == nil; index++ {
			staging := stagingTables[index]
			err = l.conn.Execute(ctx, "CREATE TEMPORARY TABLE "+staging.original+" LIKE "+staging.name,
				staging.formatCopy(staging.original, staging.name), "DROP TEMPORARY TABLE "+staging.name)
		}
		return err
	})
}

// runUnderLock calls run through runInCopyMode while the originals of tables are locked. It closes l.conn after lockedCopyTimeout.
func (l lockedCopy) runUnderLock(ctx context.Context, tables []stagingTable, run func() error) (err error) {
	var locks []string
	for _, table := range tables {
		locks = append(locks, table.original+" READ")
	}
	timer := time.AfterFunc(lockedCopyTimeout, l.conn.Close)
	defer func() {
		if !timer.Stop() {
			err = fmt.Errorf("it took over %s: %w", lockedCopyTimeout, ErrRetry)
		}
	}()
	if err := l.conn.Execute(ctx, lockSessionSetup, "LOCK TABLES "+strings.Join(locks, ", ")); err != nil {
		return err
	}
	// LOCK TABLES has opened the originals, so that mode applies only to the copies.
	if err := l.runInCopyMode(ctx, run); err != nil {
		return err
	}
	// The session never reconnects, so success proves that the lock was held throughout.
	return l.conn.Execute(ctx, "UNLOCK TABLES", sessionSetup)
}

// runInCopyMode calls run in an sql_mode that accepts every stored value.
func (l lockedCopy) runInCopyMode(ctx context.Context, run func() error) error {
	return l.conn.RunInSQLMode(ctx, "ALLOW_INVALID_DATES,NO_AUTO_VALUE_ON_ZERO", func() error {
		if err := l.conn.Execute(ctx, "SET sql_mode = CONCAT_WS(',', @@sql_mode, NULLIF("+formatGlobalModeFilter([]string{"NO_UNSIGNED_SUBTRACTION"})+", ''))"); err != nil {
			return err
		}
		return run()
	})
}

func (l lockedCopy) fillStagingTable(ctx context.Context, staging stagingTable) error {
	if definition, err := l.readDefinition(ctx, staging.original); err != nil {
		return err
	} else if definition != staging.definition {
		return fmt.Errorf("DDL has changed %s: %w", staging.original, ErrRetry)
	}
	return l.conn.Execute(ctx, staging.formatCopy(staging.name, staging.original))
}

// readDefinition returns SHOW CREATE TABLE without the counter.
func (l lockedCopy) readDefinition(ctx context.Context, quotedName string) (string, error) {
	row, err := l.conn.QueryRow(ctx, "SHOW CREATE TABLE "+quotedName, 2)
	if err != nil {
		return "", err
	}
	return RemoveCounterOption(row[1]), nil
}

var (
	checkConstraintPattern = regexp.MustCompile("(?m)^  CONSTRAINT (`(?:[^`]|``)*`) CHECK ")
	sridPattern            = regexp.MustCompile("(?m)^  (`(?:[^`]|``)*`) .* STORED (?:NOT NULL )?/[*]!80003( SRID [0-9]+)")
)

func (l lockedCopy) createStagingTable(ctx context.Context, staging *stagingTable) error {
	const nameField, typeField, collationField, nullField, extraField = 0, 1, 2, 3, 6
	original, temporary := staging.original, staging.name
	rows, err := l.conn.Query(ctx, "SHOW FULL COLUMNS FROM "+original)
	if err != nil {
		return err
	}
	if err := l.conn.Execute(ctx, "CREATE TEMPORARY TABLE "+temporary+" LIKE "+original); err != nil {
		return err
	}
	definition, err := l.readDefinition(ctx, temporary)
	if err != nil {
		return err
	}
	sridClauses := map[string]string{}
	for _, match := range sridPattern.FindAllStringSubmatch(definition, -1) {
		sridClauses[match[1]] = match[2]
	}
	var changes []string
	for _, row := range rows {
		if !strings.Contains(row[extraField], "VIRTUAL GENERATED") {
			staging.columns = append(staging.columns, row[nameField])
		}
		// A stored value may depend on the session that wrote it, so it must not be computed again.
		if strings.Contains(row[extraField], "STORED GENERATED") {
			change := "MODIFY " + catalog.QuoteIdentifier(row[nameField]) + " " + row[typeField] + sridClauses[catalog.QuoteIdentifier(row[nameField])]
			if row[collationField] != "" {
				change += " COLLATE " + catalog.QuoteString(row[collationField])
			}
			if row[nullField] == "NO" {
				change += " NOT"
			}
			changes = append(changes, change+" NULL")
		}
	}
	// A constraint may depend on the session too.
	for _, match := range checkConstraintPattern.FindAllStringSubmatch(definition, -1) {
		changes = append(changes, "DROP CHECK "+match[1])
	}
	if len(changes) > 0 {
		if err := l.conn.Execute(ctx, "ALTER TABLE "+temporary+" "+strings.Join(changes, ", ")); err != nil {
			return err
		}
	}
	staging.definition, err = l.readDefinition(ctx, original)
	return err
}

func (l lockedCopy) contains(table *catalog.Table) bool {
	return slices.Contains(l.tables, ddl.GetTableName(table))
}

// read is Snapshot.Read for a table of l. It holds no lock that the application could wait for.
func (l lockedCopy) read(ctx context.Context, query ReadQuery, visit func(cells [][]byte) error) (time.Duration, error) {
	select {
	case l.isInUse <- struct{}{}:
		defer func() { <-l.isInUse }()
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	startTime := time.Now()
	err := l.conn.VisitRows(ctx, "SELECT "+query.Text, visit)
	return time.Since(startTime), err
}
