package engine_test

import (
	"testing"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestFloatTextFollowsMySQL57(t *testing.T) {
	engine := enginetest.Start(t)
	engine.Connect(t).MustExecute(`CREATE TABLE t (f FLOAT, d DOUBLE, KEY by_length ((LENGTH(f))));
		INSERT INTO t VALUES (1.23456e-10, 1.2345678901234567e-10); SET GLOBAL transload_mysql_version = 50720`)
	client := engine.Connect(t)
	client.RequireRows("SELECT CONCAT(f), CONCAT(d), CONCAT(d + 0) FROM t", "0.000000000123456,0.00000000012345678901234568,0.00000000012345678901234568")
	client.RequireRows("SELECT COUNT(*) FROM t FORCE INDEX (by_length) WHERE LENGTH(f) = 17", "1")
}
