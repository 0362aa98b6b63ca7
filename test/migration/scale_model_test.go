package migration_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/store/statemachine/synthetic"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// The nodes have the files and groups of 15 million rows.
func TestScaleModelSurvivesALeaderKillAndALostDisk(t *testing.T) {
	t.Parallel()
	const rowCount = 60_000
	upstream := clustertest.StartUpstream(t)
	upstream.Environment = []string{fmt.Sprint(synthetic.RowCountVariable, "=", rowCount)}
	clustertest.Restart(t, upstream)
	k := newTakeover(t, upstream.Endpoint, 3, fmt.Sprint(scale.DivisorVariable, "=", 256))
	k.execute(`CREATE TABLE payments (id BIGINT PRIMARY KEY, version BIGINT, account_id BIGINT, reference BIGINT, note VARCHAR(40),
		KEY (account_id), UNIQUE KEY (reference)) COMMENT '` + synthetic.TableComment + "'")
	id := rowCount
	stop := repeatInBackground(t, func() error {
		id++
		_, err := k.source.Exec(fmt.Sprintf("INSERT INTO payments VALUES (%d, 0, 7, %[1]d, ''), (%d, 0, 0, NULL, '') ON DUPLICATE KEY UPDATE version = version + 1", id, id*7919%rowCount))
		return err
	})
	k.armFailpoint("load-after-chunk", "")
	k.startMigration()
	k.waitForFailpoint("load-after-chunk")
	k.waitForPhase(migration.PhaseFollowing)
	k.StartNodes()
	follower := k.Followers()[0]
	require.NoError(t, follower.Kill(t.Context()))
	require.NoError(t, os.RemoveAll(follower.DataDirectory))
	clustertest.Restart(t, follower)
	k.RunCLI("migrate", "verify")
	stop()
	k.requireCaughtUp()

	for _, query := range []string{
		"SELECT CONCAT_WS(' ', COUNT(*), SUM(CRC32(CONCAT_WS(' ', id, version, account_id, reference, note)))) FROM payments",
		"SELECT SUM(id) FROM payments FORCE INDEX (account_id) WHERE account_id BETWEEN 5 AND 50",
		fmt.Sprintf("SELECT GROUP_CONCAT(id) FROM (SELECT id FROM payments WHERE reference < %d ORDER BY reference DESC LIMIT 6) AS last", rowCount+3),
	} {
		require.Equal(t, queryValue(t, k.source, query), queryValue(t, k.connect(follower), query), query)
	}
	require.Equal(t, fmt.Sprint(id), queryValue(t, k.connect(follower), "SELECT COUNT(*) FROM payments"))
	paths, err := filepath.Glob(filepath.Join(follower.DataDirectory, "state", "*", "*.sst"))
	require.NoError(t, err)
	require.Greater(t, len(paths), 15)
}
