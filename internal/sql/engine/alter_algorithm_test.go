package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestCharBecomesBinaryWithThePaddingOfItsAlgorithm(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	for clauses, expected := range map[string]string{
		"": "61622020", ", ALGORITHM=INPLACE": "61622020", ", ALGORITHM=COPY": "61620000", ", MODIFY id BIGINT": "61620000",
	} {
		client.MustExecute("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, code CHAR(4) CHARSET latin1); INSERT INTO t VALUES (1, 'ab')")
		client.MustExecute("ALTER TABLE t MODIFY code BINARY(4)" + clauses)
		client.RequireRows("SELECT HEX(code) FROM t", expected)
	}
}

func TestOnlyATableCopyRevalidatesChecks(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, code TEXT, CHECK (code = 'AB')); INSERT INTO t VALUES (1, 'ab')")
	client.RequireError("ALTER TABLE t MODIFY code BLOB, ALGORITHM=COPY", sqlerror.CheckViolated)
	client.MustExecute("ALTER TABLE t MODIFY code BLOB")
	client.MustExecute("CREATE TABLE u (label ENUM('a'), CHECK (label = 'A')); INSERT INTO u VALUES ('a')")
	client.RequireError("ALTER TABLE u MODIFY label ENUM('a') COLLATE utf8mb4_bin", sqlerror.CheckViolated)
}

func TestTableCopyReportsItsRows(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(10)); INSERT INTO t VALUES (1, 'a'), (2, 'b')")
	for clause, expected := range map[string]uint64{"MODIFY id BIGINT": 2, "MODIFY code VARCHAR(500)": 2, "ADD KEY (code)": 0, "ADD total INT": 0} {
		require.Equal(t, expected, client.MustExecute("ALTER TABLE t "+clause).AffectedRows, clause)
	}
}

func TestForeignKeyNameIsReusableInAnotherDatabase(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE DATABASE other; CREATE TABLE other.parent (id INT PRIMARY KEY)")
	client.MustExecute("CREATE TABLE child (id INT PRIMARY KEY, CONSTRAINT fk FOREIGN KEY (id) REFERENCES other.parent (id))")
	const statement = "ALTER TABLE child DROP FOREIGN KEY fk, ADD CONSTRAINT fk FOREIGN KEY (id) REFERENCES other.parent (id), RENAME TO "
	client.RequireError(statement+"renamed", 1826)
	client.MustExecute(statement + "other.child")
}
