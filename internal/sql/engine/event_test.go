package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

func TestEveryKindOfCommitOfAnEventCarriesTheRecordsOfItsHook(t *testing.T) {
	t.Parallel()
	node := enginetest.Start(t)
	client := node.Connect(t)
	client.MustExecute("CREATE TABLE t (v LONGBLOB)")
	for name, body := range map[string]string{
		"rows":  "INSERT INTO t VALUES ('a')",
		"files": "BEGIN START TRANSACTION; WHILE (SELECT COUNT(*) FROM t) < 80 DO INSERT INTO t VALUES (REPEAT('a', 1 << 20)); END WHILE; COMMIT; END",
		"ddl":   "CREATE TABLE u (v INT)",
	} {
		client.MustExecute("CREATE EVENT `" + name + "` ON SCHEDULE EVERY 1 DAY DO " + body)
		machine, session := node.Pipeline.Machine(), node.NewSession(engine.SessionOptions{})
		require.NoError(t, session.RunEvent(t.Context(), machine.State().Catalog.Object(catalog.ObjectEvent, "test", name),
			func(*commit.Epoch) ([]logentry.RecordWrite, error) {
				return []logentry.RecordWrite{{Name: name, Value: []byte{1}}}, nil
			}, false))
		session.Close()
		require.NotNil(t, machine.State().Record(name), name)
	}
}
