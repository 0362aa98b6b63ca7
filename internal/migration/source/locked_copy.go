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
	if isSelected == nil || !c.Capabilities().HasStorageEngines {
		return nil, nil
	}
	// Without a size, this query opens no table.
	rows, err := c.Query(ctx, "SELECT TABLE_SCHEMA, TABLE_NAME FROM information_schema.TABLES WHERE ENGINE IN ('MyISAM', 'MEMORY') "+
		"AND TABLE_SCHEMA NOT IN ("+FormatStringList(catalog.ListSystemDatabases())+")")
	if err == nil && len(rows) > 0 {
		err = c.Execute(ctx, DisableStatisticsCache)
	}
	if err != nil {
		return nil, err
	}
	totalBytes := 0
	for _, row := range rows {
		name := ddl.Name{Database: row[0], Name: row[1]}
		if !isSelected(name) {
			continue
		}
		sizes, err := c.Query(ctx, "SELECT DATA_LENGTH + INDEX_LENGTH FROM information_schema.TABLES WHERE TABLE_SCHEMA = "+
			catalog.QuoteString(name.Database)+" AND TABLE_NAME = "+catalog.QuoteString(name.Name)+
			" AND CREATE_OPTIONS NOT LIKE '%partitioned%'") // A temporary table cannot have partitions.
		for _, size := range sizes {
			byteCount, _ := strconv.Atoi(size[0]) // NULL stays zero.
			tables, totalBytes = append(tables, name), totalBytes+byteCount
		}
		if err != nil || totalBytes > MaximumLockedCopyBytes {
			return nil, err
		}
	}
	return tables, nil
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
	timer := time.AfterFunc(lockedCopyTimeout, conn.Close)
	isStarted := false
	err = s.lockedCopy.create(ctx, func(ctx context.Context) error {
		err := start(ctx)
		isStarted = err == nil
		return err
	})
	if !timer.Stop() {
		err = fmt.Errorf("it took over %s: %w", lockedCopyTimeout, ErrRetry)
	}
	if IsAccessDenied(err) {
		// A verification then reads the latest rows, and RejectUnversionedTables stops a load.
		conn.Close()
		if s.lockedCopy = (lockedCopy{}); !isStarted {
			return start(ctx)
		}
	} else if err != nil {
		return fmt.Errorf("copy the MyISAM and MEMORY tables under a lock, which ALTER TABLE ... ENGINE=InnoDB would avoid: %w", err)
	}
	return nil
}

func (l lockedCopy) create(ctx context.Context, start func(context.Context) error) error {
	var locks []string
	for _, table := range l.tables {
		locks = append(locks, catalog.QuoteQualifiedName(table.Database, table.Name)+" READ")
	}
	statements := []string{lockSessionSetup + ", max_heap_table_size = GREATEST(@@max_heap_table_size, 16 << 20)", "LOCK TABLES " + strings.Join(locks, ", ")}
	if l.conn.Dialect() == MySQL57 {
		// It would log the removal of the temporary tables.
		statements[0] += ", sql_log_bin = 0"
	}
	if err := l.conn.Execute(ctx, statements...); err != nil {
		return err
	}
	if err := start(ctx); err != nil {
		return err
	}
	// LOCK TABLES has opened the originals, so this mode applies only to the copies.
	err := l.conn.RunInSQLMode(ctx, "ALLOW_INVALID_DATES,NO_AUTO_VALUE_ON_ZERO", func() error {
		if err := l.conn.Execute(ctx, "SET sql_mode = CONCAT_WS(',', @@sql_mode, NULLIF("+formatGlobalModeFilter([]string{"NO_UNSIGNED_SUBTRACTION"})+", ''))"); err != nil {
			return err
		}
		for _, table := range l.tables {
			if err := l.copyTable(ctx, table); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// The session never reconnects, so success proves that the lock was held throughout.
	return l.conn.Execute(ctx, "UNLOCK TABLES", sessionSetup)
}

var (
	checkConstraintPattern = regexp.MustCompile("(?m)^  CONSTRAINT (`(?:[^`]|``)*`) CHECK ")
	sridPattern            = regexp.MustCompile("(?m)^  (`(?:[^`]|``)*`) .* STORED (?:NOT NULL )?/[*]!80003( SRID [0-9]+)")
)

func (l lockedCopy) copyTable(ctx context.Context, table ddl.Name) error {
	const nameField, typeField, collationField, nullField, extraField = 0, 1, 2, 3, 6
	original, temporary := catalog.QuoteQualifiedName(table.Database, table.Name), catalog.QuoteQualifiedName(table.Database, "transload_locked_copy")
	rows, err := l.conn.Query(ctx, "SHOW FULL COLUMNS FROM "+original)
	if err != nil {
		return err
	}
	if err := l.conn.Execute(ctx, "CREATE TEMPORARY TABLE "+temporary+" LIKE "+original); err != nil {
		return err
	}
	definition, err := l.conn.QueryRow(ctx, "SHOW CREATE TABLE "+temporary, 2)
	if err != nil {
		return err
	}
	sridClauses := map[string]string{}
	for _, match := range sridPattern.FindAllStringSubmatch(definition[1], -1) {
		sridClauses[match[1]] = match[2]
	}
	var columns, changes []string
	for _, row := range rows {
		if !strings.Contains(row[extraField], "VIRTUAL GENERATED") {
			columns = append(columns, row[nameField])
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
	for _, match := range checkConstraintPattern.FindAllStringSubmatch(definition[1], -1) {
		changes = append(changes, "DROP CHECK "+match[1])
	}
	if len(changes) > 0 {
		if err := l.conn.Execute(ctx, "ALTER TABLE "+temporary+" "+strings.Join(changes, ", ")); err != nil {
			return err
		}
	}
	formatCopy := func(to, from string) string {
		return fmt.Sprintf("INSERT INTO %s (%s) SELECT %[2]s FROM %s", to, catalog.JoinIdentifiers(columns, ", "), from)
	}
	// A second copy gets the original's name, because a rename would need INSERT and CREATE on the original.
	return l.conn.Execute(ctx, formatCopy(temporary, original),
		"CREATE TEMPORARY TABLE "+original+" LIKE "+temporary, formatCopy(original, temporary), "DROP TEMPORARY TABLE "+temporary)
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
