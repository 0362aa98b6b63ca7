package engine_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// upgrade is a node whose tables were written by a release with an earlier functions version.
type upgrade struct {
	*enginetest.Engine
	t      *testing.T
	client *enginetest.Client
	epoch  *commit.Epoch
}

func startUpgrade(t *testing.T, functionsVersion int, statements string) upgrade {
	t.Parallel()
	node := enginetest.Start(t)
	epoch, err := node.Pipeline.Epoch()
	require.NoError(t, err)
	u := upgrade{node, t, node.Connect(t), epoch}
	u.client.MustExecute("SET innodb_lock_wait_timeout = 1;" + statements)
	u.commit(&logentry.Transaction{Records: []logentry.RecordWrite{statemachine.NewFunctionsRecord(functionsVersion)}})
	return u
}

func (u upgrade) commit(transaction *logentry.Transaction) {
	require.NoError(u.t, u.epoch.Commit(u.t.Context(), transaction))
}

// replaceInExpressions changes the only table's definition without its stored values, as a changed function does.
func (u upgrade) replaceInExpressions(old, replacement string) {
	schema := u.epoch.State().Catalog
	encoded, err := json.Marshal(schema.AllTables()[0])
	require.NoError(u.t, err)
	var table catalog.Table
	require.NoError(u.t, json.Unmarshal([]byte(strings.ReplaceAll(string(encoded), old, replacement)), &table))
	u.commit(&logentry.Transaction{Catalog: &catalog.Change{BaseVersion: schema.Version, PutTables: []*catalog.Table{&table}}})
}

func (u upgrade) updateKeysFor(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(u.t.Context(), timeout)
	defer cancel()
	u.UpdateComputedKeys(ctx, u.epoch)
}

func (u upgrade) finish() {
	u.updateKeysFor(time.Minute)
	require.Equal(u.t, statemachine.FunctionsVersion, u.epoch.State().GetFunctionsVersion())
}

func (u upgrade) usesIndex(query, name string) bool {
	return strings.Contains(fmt.Sprint(u.client.MustExecute("EXPLAIN FORMAT=TREE "+query)), name)
}

func TestOnlyIndexesOnChangedFunctionsAreAvoided(t *testing.T) {
	for definition, isChanged := range map[string]bool{
		"IF(j->'$.a', 1, 0)": true, "f IN (0.1, 2)": true, "f NOT IN (0.1, 2)": true,
		"CASE f WHEN 0.1 THEN 1 END": true, "changed + 1": true,
		"NULLIF(DATE(n), 0) = 'a'": true, "NULLIF(n, 0)": false,
		"CONVERT(n USING swe7) = 'a'": true, "CONVERT(n USING utf8mb4/*general_ci*/) = 'a'": true, "CONVERT(n USING utf8mb4) = 'a'": false,
		"LENGTH(d)": true, "d * 2": false,
		"TIME(n) BETWEEN '1:00' AND '2:00'": true, "n BETWEEN 1 AND 2": false,
		"IF(j->'$.a' = 1, 1, 0)": false, "IF(n IS NULL, j->'$.a', j)": false, "n IN (1, 2)": false, "f * 2": false,
	} {
		t.Run(definition, func(t *testing.T) {
			u := startUpgrade(t, 1, "CREATE TABLE t (j JSON, f FLOAT(5,2), d DOUBLE, n INT, changed INT AS (IF(j, 1, 0)), v INT AS ("+definition+"), KEY by_value (v))")
			require.Equal(t, !isChanged, u.usesIndex("SELECT n FROM t FORCE INDEX (by_value) WHERE v = 1", "by_value"))
		})
	}
}

func TestKeysOfFunctionsVersion3AreChecked(t *testing.T) {
	t.Parallel()
	for key, isChanged := range map[string]bool{
		"v DATETIME AS (CAST(JSON_VALUE(j, '$.t' RETURNING DATE) AS DATETIME)), UNIQUE (v)": true,
		"v DATE AS (JSON_VALUE(j, '$.t' RETURNING DATE)), UNIQUE (v)":                       false,
		"v INT AS (COALESCE(GREATEST(day, day), day) = day), UNIQUE (v)":                    true,
		"v BIGINT AS (COALESCE(day, day)), UNIQUE (v)":                                      true,
		"UNIQUE ((n / 3))": true, "UNIQUE ((n * 1.5))": false,
	} {
		t.Run(key, func(t *testing.T) {
			const insert = "INSERT INTO t (n) VALUES (1)"
			u := startUpgrade(t, 3, "SET div_precision_increment = 12; CREATE TABLE t (j JSON, day DATE, n INT, "+key+")")
			if isChanged {
				u.client.RequireError(insert, sqlerror.LockWaitTimeout)
				u.finish()
			}
			u.client.MustExecute(insert)
		})
	}
}

func TestQuotientKeyDependsOnlyOnFieldsOfEarlierCatalogs(t *testing.T) {
	u := startUpgrade(t, statemachine.FunctionsVersion, "SET div_precision_increment = 12; CREATE TABLE t (a INT, b INT, UNIQUE ((a / b))); INSERT INTO t VALUES (1, 3)")
	schema := u.epoch.State().Catalog
	table, index := *schema.AllTables()[0], *schema.AllTables()[0].Indexes[0]
	table.Indexes, index.Parts = slices.Clone(table.Indexes), slices.Clone(index.Parts)
	table.Indexes[0], index.Parts[0].Key = &index, &catalog.ComputedKey{Type: index.Parts[0].Key.Type, Inputs: index.Parts[0].Key.Inputs}
	u.commit(&logentry.Transaction{Catalog: &catalog.Change{BaseVersion: schema.Version, PutTables: []*catalog.Table{&table}}})
	u.client.RequireError("INSERT INTO t VALUES (1, 3)", sqlerror.DuplicateEntry)
	u.client.MustExecute("INSERT INTO t VALUES (333333333, 1000000000)")
}

func TestStaleKeysAreNotUsedBeforeTheirRebuild(t *testing.T) {
	const value = "IF(j, 7001, 0)"
	for name, test := range map[string]struct {
		functionsVersion int
		key, searched    string
	}{
		"virtual column":   {1, "v INT AS (" + value + "), KEY by_value (v)", "v"},
		"functional index": {1, "KEY by_value ((" + value + "))", "IF(j, 7002, 0)"},
		"unlisted change":  {0, "v INT AS (7001 * (j = 1)), KEY by_value (v)", "v"},
	} {
		t.Run(name, func(t *testing.T) {
			u := startUpgrade(t, test.functionsVersion, "CREATE TABLE t (id INT PRIMARY KEY, j JSON, "+test.key+");"+
				"INSERT INTO t (id, j) VALUES (1, '1'), (2, '1'), (3, '1'), (4, '0')")
			u.replaceInExpressions("7001", "7002")
			condition := " WHERE " + test.searched + " = 7002"
			query := "SELECT id FROM t FORCE INDEX (by_value)" + condition
			u.client.RequireRows(query, "1; 2; 3")
			u.client.MustExecute("DELETE FROM t" + condition + " AND id = 2; UPDATE t SET id = 5" + condition + " AND id = 3")
			u.client.RequireRows(query, "1; 5")
			require.False(t, u.usesIndex(query, "by_value"))
			u.finish()
			require.True(t, u.usesIndex(query, "by_value"))
			u.client.RequireRows(query, "1; 5")
		})
	}
}

func TestUpsertDoesNotReadAStaleVirtualValue(t *testing.T) {
	u := startUpgrade(t, 1, "CREATE TABLE t (id INT PRIMARY KEY, j JSON, copied INT, v INT AS (IF(j, 7001, 0)), KEY (v)); INSERT INTO t (id, j) VALUES (1, '1')")
	u.replaceInExpressions("7001", "7002")
	u.client.MustExecute("INSERT INTO t (id, j) VALUES (1, '1') ON DUPLICATE KEY UPDATE copied = v")
	u.client.RequireRows("SELECT copied FROM t", "7002")
}

func TestEntryOfADeletedRowDoesNotOutlastTheUpgrade(t *testing.T) {
	for _, key := range []string{"KEY by_value ((IF(j, 7001, 0)))", "v INT AS (IF(j, 7001, 0)), KEY by_value (v)"} {
		t.Run(key, func(t *testing.T) {
			u := startUpgrade(t, 1, "CREATE TABLE t (id INT PRIMARY KEY, j JSON, "+key+"); INSERT INTO t (id, j) VALUES (1, '1')")
			u.replaceInExpressions("7001", "7002")
			u.client.MustExecute("DELETE FROM t" + generic.IfElse(key[0] == 'v', " WHERE v > 0", ""))
			u.finish()
			view := u.Machine.View()
			defer view.Close()
			indexID := u.epoch.State().Catalog.AllTables()[0].Indexes[0].ID
			entries, err := view.NewIterator(rowcodec.IndexBounds(indexID))
			require.NoError(t, err)
			defer entries.Close()
			require.False(t, entries.Next())
		})
	}
}

func TestWritesWaitOnlyForAUniqueIndexWithStaleKeys(t *testing.T) {
	u := startUpgrade(t, 1, "CREATE TABLE t (j JSON, UNIQUE ((IF(j, 7001, 0)))); INSERT INTO t VALUES ('1')")
	u.replaceInExpressions("7001", "7002")
	u.client.MustExecute("CREATE TABLE unchanged (n INT, UNIQUE ((n + 1))); INSERT INTO unchanged VALUES (1); SELECT * FROM t")
	u.client.RequireError("INSERT INTO t VALUES ('1')", sqlerror.LockWaitTimeout)
	u.finish()
	u.client.RequireError("INSERT INTO t VALUES ('1')", sqlerror.DuplicateEntry)
	u.client.MustExecute("INSERT INTO t VALUES ('0')")
}

func TestWaitingWriteContinuesAfterTheRebuild(t *testing.T) {
	u := startUpgrade(t, 1, "CREATE TABLE t (j JSON, UNIQUE ((IF(j, 7001, 0)))); INSERT INTO t VALUES ('1')")
	u.replaceInExpressions("7001", "7002")
	u.client.MustExecute("SET innodb_lock_wait_timeout = 30")
	var rebuild sync.WaitGroup
	defer rebuild.Wait()
	rebuild.Go(func() {
		time.Sleep(200 * time.Millisecond) // The INSERT usually waits by then. Its expected result does not depend on that.
		u.updateKeysFor(time.Minute)
	})
	u.client.RequireError("INSERT INTO t VALUES ('1')", sqlerror.DuplicateEntry)
}

func TestIndexStaysUnusedIfItsRebuildFindsADuplicate(t *testing.T) {
	u := startUpgrade(t, 1, "CREATE TABLE t (id INT PRIMARY KEY, j JSON, v INT AS (IF(j, 7001, 7002)), UNIQUE (v)); INSERT INTO t (id, j) VALUES (1, '1'), (2, '0')")
	u.replaceInExpressions("7001", "7002")
	u.updateKeysFor(time.Second)
	u.client.RequireRows("SELECT id FROM t WHERE v = 7002", "1; 2")
	u.client.MustExecute("ALTER TABLE t DROP INDEX v; DELETE FROM t WHERE id = 2")
	u.finish()
}

func TestStaleKeysAreNotUsedWhileFollowingASource(t *testing.T) {
	u := startUpgrade(t, 1, "CREATE TABLE t (id INT PRIMARY KEY, j JSON, v INT AS (IF(j, 7001, 0)), KEY (v)); INSERT INTO t (id, j) VALUES (1, '1')")
	u.replaceInExpressions("7001", "7002")
	u.commit(&logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessFollowing}})
	u.updateKeysFor(time.Second)
	u.client.RequireRows("SELECT id FROM t WHERE v = 7002", "1")
}

func TestRebuildKeepsOtherColumnsThatDependOnTheirWriter(t *testing.T) {
	u := startUpgrade(t, 1, "SET time_zone = '+02:00';"+
		"CREATE TABLE t (id INT PRIMARY KEY, j JSON, v INT AS (IF(j->'$.a', 7001, 0)), created DATETIME AS (j->>'$.created'), KEY (v), KEY (created));"+
		"INSERT INTO t (id, j) VALUES (1, JSON_OBJECT('a', 1, 'created', '2024-06-01T10:00:00+00:00'))")
	u.replaceInExpressions("7001", "7002")
	u.finish()
	u.client.RequireRows("SELECT HOUR(created) FROM t FORCE INDEX (v) WHERE v = 7002", "12")
}

func TestCascadeWaitsForAUniqueIndexWithStaleKeys(t *testing.T) {
	u := startUpgrade(t, 1, "CREATE TABLE parent (id INT PRIMARY KEY); CREATE TABLE unrelated (id INT PRIMARY KEY); INSERT INTO parent VALUES (1);"+
		"CREATE TABLE child (a INT, b INT, j JSON, v INT AS (IF(j, a DIV 10, 0)), UNIQUE (v), "+
		"FOREIGN KEY (a) REFERENCES parent (id) ON UPDATE CASCADE, FOREIGN KEY (b) REFERENCES unrelated (id) ON UPDATE CASCADE)")
	u.client.RequireError("UPDATE parent SET id = 2", sqlerror.LockWaitTimeout)
	u.client.MustExecute("UPDATE unrelated SET id = 2")
	u.finish()
	u.client.MustExecute("UPDATE parent SET id = 2")
}
