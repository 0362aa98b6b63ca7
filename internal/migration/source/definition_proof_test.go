package source

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheFirstTokenRulesOutDDL(t *testing.T) {
	for _, statement := range []string{
		"", "SELECT SLEEP(1), 'create'", "/* drop */ (SELECT 1)", "SHOW CREATE TABLE t", "insert into log values ('alter')", "-- rename\nUPDATE t SET n = 1",
		"SET @transload_query = _binary 'SHOW CREATE TABLE t'", "SELECT /*!40001 SQL_NO_CACHE */ 'create'", "SELECT 1; DROP TABLE t",
	} {
		require.False(t, mayChangeDefinition(statement), statement)
	}
	for _, statement := range []string{
		"create table t (id int)", "/* SELECT */ DROP TABLE t", "# SELECT\nALTER TABLE t FORCE", "/*!50001CREATE VIEW v AS SELECT 1 */",
		"/*!80400 SELECT 1, */ RENAME TABLE a TO b", "SET STATEMENT lock_wait_timeout = 1 FOR ALTER TABLE t FORCE", "EXECUTE IMMEDIATE 'DROP TABLE t'", "/* DROP",
	} {
		require.True(t, mayChangeDefinition(statement), statement)
	}
}
