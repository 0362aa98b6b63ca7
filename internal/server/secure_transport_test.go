package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/store/logentry"
)

func TestRequireSecureTransportRefusesUnencryptedLogins(t *testing.T) {
	server := startServer(t, Config{})
	open := connect(t, server.root, "CREATE DATABASE d")
	epoch, err := server.config.Pipeline.Epoch()
	require.NoError(t, err)
	setting := logentry.RecordWrite{Name: sessionvar.RecordPrefix + "require_secure_transport", Value: []byte("1")}
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Records: []logentry.RecordWrite{setting}}))

	_, err = tryConnect(t, server.root)
	require.EqualValues(t, sqlerror.SecureTransportRequired, sqlclient.GetErrorNumber(err))
	requireOutcome(t, 0, open, "DO 1")
	server.root.TrustsLoopback = true
	connect(t, server.root, "DO 1")
}
