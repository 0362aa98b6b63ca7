package binlogserver_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/store/logentry"
)

// A new field of StatementSettings fails this test until the codecs of the Raft log and of the binlog carry it.
func TestEveryStatementSettingReachesAReplica(t *testing.T) {
	var expected catalog.StatementSettings
	for field, value := range reflect.ValueOf(&expected).Elem().Fields() {
		if value.Kind() == reflect.Bool {
			value.SetBool(true)
		} else {
			value.SetUint(uint64(field.Index[0] + 2))
		}
	}
	entry, err := logentry.AppendHeader([]byte{logentry.FirstFormatVersion}, &logentry.Transaction{
		Origin: logentry.OriginClient, CommitTime: startTime, Statement: &logentry.Statement{SQL: "CREATE DATABASE d", StatementSettings: expected},
	})
	require.NoError(t, err)
	var decoder logentry.Decoder
	var logged logentry.Transaction
	decoder.Reset(logentry.AppendBody(entry, nil, nil))
	require.True(t, decoder.Next(&logged))
	n := openNode(t, binlogserver.Options{}, 0)
	n.apply(&logged)
	reader := binlog.NewReader(bytes.NewReader(bytes.Join(n.requireEvents(binlog.DumpRequest{GTIDSet: &gtid.Set{}}).events, nil)), 1<<20)
	received, err := reader.Next()
	require.NoError(t, err)
	require.Equal(t, expected, received.Statement.StatementSettings)
}
