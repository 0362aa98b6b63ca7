package schemachange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// replaySetup has an index that MySQL would have created for the foreign key, as the load defines it.
var replaySetup = []string{
	"CREATE TABLE parent (id int PRIMARY KEY)",
	"CREATE TABLE child (id int PRIMARY KEY, a int, b int, KEY link (a), CONSTRAINT link FOREIGN KEY (a) REFERENCES parent (id))",
	"CREATE INDEX covering ON child (a, b)",
	"CREATE TABLE articles (a int PRIMARY KEY, title text, body text, FULLTEXT (title), FULLTEXT (body))",
	"CREATE TABLE logs (day date, note varchar(9)) PARTITION BY RANGE (to_days(day)) (PARTITION p0 VALUES LESS THAN (to_days('2020-01-01')))",
}

// replayableStatements are common forms of the features that unreplayableStatements use.
var replayableStatements = []string{
	"CREATE TABLE a (id int PRIMARY KEY, s varchar(255), body text, KEY (s)) ROW_FORMAT=COMPRESSED KEY_BLOCK_SIZE=8",
	"CREATE TABLE b (g point NOT NULL SRID 4326, s text, SPATIAL KEY (g), FULLTEXT (s) WITH PARSER ngram) TABLESPACE innodb_file_per_table",
	"CREATE TABLE c (id int unsigned PRIMARY KEY) PARTITION BY KEY () PARTITIONS 4",
	"CREATE TABLE e (s char(2)) ENGINE=InnoDB PARTITION BY LIST COLUMNS (s) (PARTITION p VALUES IN ('de', 'fr') ENGINE=InnoDB, PARTITION q VALUES IN (NULL))",
	"CREATE TABLE f (d date) PARTITION BY RANGE COLUMNS (d) (PARTITION p VALUES LESS THAN ('2020-01-01'), PARTITION q VALUES LESS THAN (MAXVALUE))",
	"ALTER TABLE logs ADD PARTITION (PARTITION p1 VALUES LESS THAN (to_days('2021-01-01')))",
	"ALTER TABLE logs DROP PARTITION p0",
	"CREATE TABLE prefixed (id int, s varchar(9), KEY (s(2))) PARTITION BY KEY (id)",
	"CREATE TABLE g (n bigint, d date, s char(1) AS (if(n > '1', 'x', concat(n, 'y'))), CHECK (d BETWEEN '2020-01-01' AND '2030-01-01' AND s IN ('x') AND n IN (1, '2')))",
	"ALTER TABLE logs MODIFY note text",
	"ALTER TABLE child RENAME COLUMN a TO parent_id",
	"CREATE VIEW v AS SELECT id FROM parent WHERE id > 0 WITH CHECK OPTION",
}

// unreplayableStatements are accepted by the planner and rejected by MySQL.
var unreplayableStatements = []string{
	"CREATE TABLE t (a int) TABLESPACE innodb_missing",
	"ALTER TABLE parent DROP PRIMARY KEY, ADD KEY (id)",
	"CREATE TABLE t (a int) DATA DIRECTORY = 'relative'",
	"CREATE TABLE t (a int) ENGINE_ATTRIBUTE = '{}'",
	"CREATE TABLE t (g point SRID 12345)",
	"CREATE TABLE t (s text, FULLTEXT (s) WITH PARSER missing)",
	"CREATE TABLE t (s text, FTS_DOC_ID int, FULLTEXT (s))",
	"CREATE TABLE t (a binary(255), b binary(255), c binary(255), d binary(255)) KEY_BLOCK_SIZE=1",
	"CREATE TABLE t (a text, b text, c text, d text, e text, f text, g text, h text, i text, j text, k text) ROW_FORMAT=COMPACT",
	"CREATE TABLE t (d date) PARTITION BY HASH (hour(d))",
	"CREATE TABLE t (id int PRIMARY KEY, s varchar(9), KEY (s(2))) PARTITION BY KEY ()",
	"CREATE TABLE t (s varchar(9), KEY (s(2))) PARTITION BY KEY (s)",
	"CREATE TABLE t (d decimal) PARTITION BY RANGE COLUMNS (d) (PARTITION p VALUES LESS THAN (0))",
	"CREATE TABLE t (a int unsigned) PARTITION BY RANGE (a) (PARTITION p VALUES LESS THAN (-1))",
	"CREATE TABLE t (n bigint CHECK (n NOT IN ('1', 'x')))",
	"CREATE TABLE t (n bigint, b int AS (n BETWEEN '1' AND 'x'))",
	"CREATE TABLE t (d date, CHECK ('2020-02-30' < d))",
	"CREATE TABLE t (d date, CHECK (d > 5))",
	"CREATE TABLE t (d date, CHECK (d > 2020-01-01))",
	"CREATE TABLE t (d time, CHECK (d <> 'x'))",
	"ALTER TABLE logs MODIFY day varchar(10)",
	"ALTER TABLE logs DROP day, ADD day date",
	"ALTER TABLE articles ADD id int AUTO_INCREMENT UNIQUE",
	"CREATE TABLE t (s char(9) AS (substr('', 'a', 1)))",
	"CREATE TABLE t (a text, s char(9) AS (left(a, 'a')))",
	"CREATE VIEW w AS SELECT 1 AS ``",
	copyingRename,
	"DROP INDEX link ON child",
	"DROP INDEX covering ON child",
	"CREATE VIEW w AS SELECT parent.id FROM parent LEFT JOIN child USING (id) WITH CHECK OPTION",
}

// startReverseStream makes the node treat its statements as replayed.
func (h *harness) startReverseStream() {
	scope, err := schemachange.Scope{}.Encode()
	require.NoError(h.t, err)
	require.NoError(h.t, h.epoch.Commit(h.t.Context(), &logentry.Transaction{Records: []logentry.RecordWrite{{Name: schemachange.ScopeRecordName, Value: scope}}}))
}

// copyingRename gets MySQL's own error, also without a reverse stream.
const copyingRename = "ALTER TABLE child RENAME COLUMN a TO parent_id, MODIFY b char(1)"

func TestReverseStreamRefusesWhatTheSourceMayReject(t *testing.T) {
	h := newHarness(t, replaySetup...)
	h.startReverseStream()
	for _, sql := range unreplayableStatements {
		err := h.execute(sql)
		if sql == copyingRename {
			requireErrorNumber(t, 1846, err)
			continue
		}
		require.ErrorContains(t, err, "migrate finish", sql)
		requireErrorNumber(t, sqlerror.NotSupportedYet, err)
	}
	for _, sql := range replayableStatements {
		require.NoError(t, h.execute(sql), sql)
	}
}

func TestStatementsAreNotRefusedWithoutReverseStream(t *testing.T) {
	h := newHarness(t, replaySetup...)
	require.NoError(t, h.execute("CREATE TABLE t (a int) TABLESPACE innodb_system"))
	require.NoError(t, h.execute("DROP INDEX link ON child"))
	dumped := h.newRequest("CREATE TABLE dumped (a int) TABLESPACE shared")
	dumped.Session.DisableForeignKeyChecks = true
	require.NoError(t, h.executeRequest(dumped))
	require.NoError(t, h.execute("ALTER TABLE t TABLESPACE shared"))
}

func TestRootDefinerIsLoggedAsTheSourcesRootAccount(t *testing.T) {
	recorder := &statementRecorder{}
	h := &harness{Node: committest.StartWithOptions(t, statemachine.Options{Observer: recorder}), t: t}
	h.epoch = h.WaitForEpoch(t)
	require.NoError(t, h.execute("CREATE DATABASE d"))
	h.startReverseStream()
	request := h.newRequest("CREATE VIEW v AS SELECT 1")
	request.Session.User, request.Session.Host = "root", "%"
	require.NoError(t, h.executeRequest(request))
	require.Equal(t, "/* defined by the cluster root */ CREATE DEFINER=`root`@`localhost` VIEW v AS SELECT 1", recorder.last.Load().SQL)
}
