package unlogged

import (
	"context"
	"crypto/sha256"
	"encoding/gob"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
)

// formatStatementCountQuery returns a query for the number of statements of each of kinds that the source has begun.
func formatStatementCountQuery(kinds ...string) string {
	return "SHOW GLOBAL STATUS WHERE Variable_name IN ('Com_" + strings.Join(kinds, "', 'Com_") + "')"
}

func computeDigest(rowSets [][][]string) string {
	digest := sha256.New()
	_ = gob.NewEncoder(digest).Encode(rowSets) // Strings always encode.
	return string(digest.Sum(nil))
}

// readAccountsProof returns a value that differs after any change of an account, or "" if the source withholds a part of it.
// The statement counts cover a change that is undone, and FLUSH PRIVILEGES after an earlier edit of a grant table.
func readAccountsProof(ctx context.Context, conn *source.Conn) (string, error) {
	queries := []string{conn.Profile().FormatProcessQuery(), "SHOW GLOBAL VARIABLES LIKE 'partial_revokes'", formatStatementCountQuery("flush", "create_user", "alter_user", "alter_user_default_role",
		"rename_user", "drop_user", "create_role", "drop_role", "set_password", "grant", "grant_roles", "revoke", "revoke_all", "revoke_roles")}
	tables := []string{"user", "db", "tables_priv", "columns_priv", "procs_priv", "proxies_priv"}
	if conn.Profile().HasDynamicPrivileges {
		tables = append(tables, "global_grants", "default_roles", "role_edges", "password_history")
	}
	if conn.Profile().HasMariaDBSyntax {
		tables = append(tables, "global_priv", "roles_mapping")
	}
	for _, table := range tables {
		queries = append(queries, "SELECT * FROM mysql."+table)
	}
	rowSets, err := conn.QueryAll(ctx, queries)
	if source.IsRejection(err) {
		return "", nil
	}
	return computeDigest(rowSets), err
}

// uncountedWritesQuery returns a row if performance_schema may not count a write to a user's table.
const uncountedWritesQuery = `SELECT 1 FROM DUAL WHERE NOT @@performance_schema
OR EXISTS (SELECT 1 FROM performance_schema.setup_instruments WHERE ENABLED = 'NO' AND NAME = 'wait/io/table/sql/handler')
OR EXISTS (SELECT 1 FROM performance_schema.setup_consumers WHERE ENABLED = 'NO' AND NAME = 'global_instrumentation')
OR EXISTS (SELECT 1 FROM performance_schema.setup_objects WHERE ENABLED = 'NO' AND OBJECT_TYPE = 'TABLE'
  AND OBJECT_SCHEMA NOT IN ('mysql', 'performance_schema', 'information_schema'))
OR NOT EXISTS (SELECT 1 FROM performance_schema.setup_objects WHERE OBJECT_TYPE = 'TABLE' AND OBJECT_SCHEMA = '%' AND OBJECT_NAME = '%')
OR EXISTS (SELECT 1 FROM performance_schema.setup_actors WHERE ENABLED = 'NO')
OR NOT EXISTS (SELECT 1 FROM performance_schema.setup_actors WHERE HOST = '%' AND USER = '%')
OR EXISTS (SELECT 1 FROM performance_schema.threads WHERE INSTRUMENTED = 'NO')
OR EXISTS (SELECT 1 FROM performance_schema.global_status WHERE VARIABLE_VALUE <> '0' AND VARIABLE_NAME IN ('Performance_schema_table_handles_lost',
  'Performance_schema_table_instances_lost', 'Performance_schema_index_stat_lost', 'Performance_schema_thread_instances_lost', 'Performance_schema_locker_lost'))`

// counterProof shows which AUTO_INCREMENT values may have changed between two readings.
type counterProof struct {
	// digest covers the statements that set such a value without a write, or reset writeCounts.
	digest string
	// writeCounts also counts the rows that failed or were rolled back. It lacks each table of which the source proves nothing.
	writeCounts map[ddl.Name]uint64
	// hasOldWriteCounts means that writeCounts is from an earlier reading, and serves only a later one.
	hasOldWriteCounts bool
	// accessCounts counts reads and locks as well as writes. It is valid only with lock.
	accessCounts map[ddl.Name]uint64
	// cachedTables are in the source's table cache, which every write uses, also while an instrument is disabled.
	cachedTables map[ddl.Name]bool
	// openTables, which may be incomplete, have a handler, which keeps them in InnoDB's dictionary cache.
	openTables map[ddl.Name]bool
	// creationDigest covers the statements that create a table, and cacheDigest the other ways in which one leaves or bypasses that cache.
	creationDigest, cacheDigest string
	// lock, unless it is nil, was held from before this reading until after it.
	lock *instrumentLock
}

// accessCountQuery is at least three times as fast as writeCountQuery. It returns no row unless the source counts table locks.
const accessCountQuery = `SELECT OBJECT_SCHEMA, OBJECT_NAME, COUNT_STAR FROM performance_schema.objects_summary_global_by_type WHERE OBJECT_TYPE = 'TABLE'
AND EXISTS (SELECT 1 FROM performance_schema.setup_instruments WHERE ENABLED = 'YES' AND NAME = 'wait/lock/table/sql/handler')`

const writeCountQuery = "SELECT OBJECT_SCHEMA, OBJECT_NAME, COUNT_WRITE FROM performance_schema.table_io_waits_summary_by_table"

// readCounterProof reads the write counts unless the access counts prove enough since earlier. lock may be nil.
func readCounterProof(ctx context.Context, conn *source.Conn, earlier counterProof, lock *instrumentLock) (counterProof, error) {
	queries := []string{
		conn.Profile().FormatProcessQuery(), formatStatementCountQuery("alter_table", "rename_table", "truncate"), uncountedWritesQuery,
		"SHOW OPEN TABLES", formatStatementCountQuery("create_table"), formatStatementCountQuery("flush", "analyze", "optimize", "repair", "create_index", "drop_index", "create_trigger", "drop_trigger"),
		"SHOW GLOBAL STATUS LIKE 'Table_open_cache_overflows'", writeCountQuery,
	}
	if lock != nil {
		queries = append(queries[:len(queries)-1], accessCountQuery, "SELECT DISTINCT OBJECT_SCHEMA, OBJECT_NAME FROM performance_schema.table_handles WHERE OBJECT_TYPE = 'TABLE'")
	}
	rowSets, err := conn.QueryAll(ctx, queries)
	if source.IsRejection(err) {
		return counterProof{}, nil
	} else if err != nil || len(rowSets[2]) > 0 {
		return counterProof{}, err
	}
	proof := counterProof{
		digest: computeDigest(rowSets[:2]), cachedTables: parseNames(rowSets[3]), creationDigest: computeDigest(rowSets[4:5]), cacheDigest: computeDigest(rowSets[5:7]),
	}
	countRows := rowSets[7]
	if lock != nil {
		if lock.isHeld(ctx) {
			proof.lock, proof.accessCounts = lock, parseCounts(countRows)
		}
		if proof.hasFewAccessesSince(earlier) {
			proof.hasOldWriteCounts, proof.openTables = true, parseNames(rowSets[8])
			if proof.creationDigest == earlier.creationDigest {
				proof.writeCounts = earlier.writeCounts
			}
			return proof, nil
		}
		if countRows, err = conn.Query(ctx, writeCountQuery); source.IsRejection(err) {
			return counterProof{}, nil
		} else if !lock.isHeld(ctx) {
			proof.lock = nil
		}
	}
	proof.writeCounts = parseCounts(countRows)
	return proof, err
}

func parseNames(rows [][]string) map[ddl.Name]bool {
	names := make(map[ddl.Name]bool, len(rows))
	for _, row := range rows {
		names[ddl.Name{Database: row[0], Name: row[1]}] = true
	}
	return names
}

func parseCounts(rows [][]string) map[ddl.Name]uint64 {
	counts := make(map[ddl.Name]uint64, len(rows))
	for _, row := range rows {
		if count, err := strconv.ParseUint(row[2], 10, 64); err == nil {
			counts[ddl.Name{Database: row[0], Name: row[1]}] = count
		}
	}
	return counts
}

// hasFewAccessesSince reports whether reading the counters of all accessed tables is faster than writeCountQuery.
func (p counterProof) hasFewAccessesSince(earlier counterProof) bool {
	const maxAccessedShareDivisor = 4
	accessedCount := 0
	for name := range p.accessCounts {
		if !p.isUnaccessedSince(earlier, name) {
			accessedCount++
		}
	}
	return accessedCount < len(p.accessCounts)/maxAccessedShareDivisor
}

func (p counterProof) isUnaccessedSince(earlier counterProof, name ddl.Name) bool {
	return p.lock != nil && p.lock == earlier.lock && p.digest == earlier.digest && hasEqualCount(p.accessCounts, earlier.accessCounts, name)
}

func (p counterProof) isUnchangedSince(earlier counterProof, name ddl.Name) bool {
	return p.isUnaccessedSince(earlier, name) || !p.hasOldWriteCounts && p.digest == earlier.digest && hasEqualCount(p.writeCounts, earlier.writeCounts, name)
}

func hasEqualCount(counts, earlierCounts map[ddl.Name]uint64, name ddl.Name) bool {
	count, isCounted := counts[name]
	earlierCount, wasCounted := earlierCounts[name]
	return isCounted && wasCounted && count == earlierCount
}

// addOwnAccesses accounts for the one lock that source.OpenTables takes on each table of names.
func (p counterProof) addOwnAccesses(names []ddl.Name) {
	for _, name := range names {
		if _, isCounted := p.accessCounts[name]; isCounted {
			p.accessCounts[name]++
		}
	}
}

// mayHaveUncountedChange reports whether the table may have been created again, or written while an instrument was disabled.
func (p counterProof) mayHaveUncountedChange(earlier counterProof, name ddl.Name) bool {
	isCountComplete := p.lock != nil && p.lock == earlier.lock
	return p.creationDigest != earlier.creationDigest || !isCountComplete && (p.cachedTables[name] || p.cacheDigest != earlier.cacheDigest)
}
