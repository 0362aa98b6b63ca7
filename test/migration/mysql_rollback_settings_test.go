//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestRollbackCopiesChangedSettings(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("SET GLOBAL event_scheduler = ON")
		k.follow()
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		cluster := k.connect(k.Leader())
		k.execute("SET GLOBAL wait_timeout = 1234")
		clustertest.Execute(t, cluster, "SET GLOBAL time_zone = 'Asia/Tokyo'", "SET GLOBAL sql_mode = 'NO_ZERO_DATE'", "SET GLOBAL div_precision_increment = 9",
			"SET GLOBAL transaction_isolation = 'READ-COMMITTED'", "SET GLOBAL character_set_server = ascii", "SET GLOBAL event_scheduler = OFF",
			"SET GLOBAL autocommit = OFF", "SET GLOBAL max_allowed_packet = 8388608")
		k.requireRejection("the source rejects the cluster's global time_zone", "migrate", "rollback")
		require.Equal(t, "4", queryValue(t, k.source, "SELECT @@global.div_precision_increment"))

		clustertest.Execute(t, cluster, "SET GLOBAL time_zone = '+09:00'")
		k.RunCLI("migrate", "rollback")
		require.Equal(t, "+09:00 NO_ZERO_DATE 9 READ-COMMITTED ascii OFF 0 8388608 1234", queryValue(t, k.source, "SELECT CONCAT_WS(' ', @@global.time_zone, "+
			"REPLACE(@@global.sql_mode, ',NO_AUTO_CREATE_USER', ''), @@global.div_precision_increment, @@global.transaction_isolation, @@global.character_set_server, "+
			"@@global.event_scheduler, @@global.autocommit, @@global.max_allowed_packet, @@global.wait_timeout)"))
	})
}
