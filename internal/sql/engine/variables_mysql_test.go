//go:build mysql

package engine_test

import (
	"database/sql"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestEveryVariableOfMySQLIsReadableOrRefused(t *testing.T) {
	names, err := sqlclient.QueryColumn(t.Context(), mysqltest.Start(t).Connect(t, ""), "SHOW VARIABLES")
	require.NoError(t, err)
	require.Greater(t, len(names), 500)
	client := enginetest.Start(t).Connect(t)
	for _, name := range names {
		_, err := client.Run(t.Context(), "SELECT @@"+name)
		assert.True(t, err == nil || sqlerror.HasNumber(err, sqlerror.NotSupportedYet), "%s: %v", name, err)
	}
}

func TestEveryGlobalVariableOfMySQLIsClassified(t *testing.T) {
	// These are the defaults of the variables that MySQL 8.0 has and 8.4 has removed.
	globals := map[string]string{
		"avoid_temporal_upgrade": "OFF", "binlog_transaction_dependency_tracking": "COMMIT_ORDER", "default_authentication_plugin": "caching_sha2_password",
		"expire_logs_days": "0", "have_openssl": "YES", "have_ssl": "YES", "log_bin_use_v1_row_events": "OFF", "master_info_repository": "TABLE",
		"myisam_repair_threads": "1", "new": "OFF", "old": "OFF", "relay_log_info_file": "relay-log.info", "relay_log_info_repository": "TABLE",
		"show_old_temporals": "OFF", "slave_rows_search_algorithms": "INDEX_SCAN,HASH_SCAN", "transaction_write_set_extraction": "XXHASH64",
	}
	require.NoError(t, sqlclient.VisitRows(t.Context(), mysqltest.Start(t).Connect(t, ""), "SHOW GLOBAL VARIABLES", func(row []sql.RawBytes) error {
		globals[string(row[0])] = string(row[1])
		return nil
	}))
	require.Greater(t, len(globals), 500)
	globals["time_zone"], globals["require_secure_transport"], globals["variable_of_a_later_version"] = "+00:00", "ON", "1"
	imported := sessionvar.ImportSettings(globals)
	require.Equal(t, []string{"variable_of_a_later_version"}, imported.Unclassified)
	require.Empty(t, imported.Unsupported)
	require.Contains(t, imported.Records, logentry.RecordWrite{Name: sessionvar.RecordPrefix + "require_secure_transport", Value: []byte("1")})

	require.Empty(t, sessionvar.ImportSettings(map[string]string{"tls_version": ""}).Unsupported, "a source without TLS")

	unsupported := map[string]string{"collation_server": "gbk_chinese_ci", "max_allowed_packet": "2147483648", "max_join_size": "1", "time_zone": "SYSTEM"}
	imported = sessionvar.ImportSettings(unsupported)
	require.Len(t, imported.Unsupported, len(unsupported))
	require.Empty(t, imported.Records)
}
