package engine_test

import (
	"testing"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestRefusedWriteKeepsTheNextTransactionReadOnly(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY); SET TRANSACTION READ ONLY")
	client.RequireError("INSERT INTO t SELECT 1 FROM DUAL WHERE FALSE", 1792)
	client.RequireError("INSERT INTO t VALUES (1)", 1792)
	client.MustExecute("SELECT * FROM t; INSERT INTO t VALUES (1)")
}

func TestNullOffsetIsZero(t *testing.T) {
	enginetest.Start(t).Connect(t).RequireRows("PREPARE s FROM 'SELECT 1 LIMIT 1 OFFSET ?'; EXECUTE s USING @unset", "1")
}

func TestTriggerLocksRowsOfAnImplicitlyLockedTable(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u LIKE t")
	client.MustExecute("CREATE TRIGGER count_rows BEFORE INSERT ON t FOR EACH ROW SELECT COUNT(*) INTO @row_count FROM u FOR UPDATE")
	client.MustExecute("LOCK TABLES t WRITE; INSERT INTO t VALUES (1)")
}
