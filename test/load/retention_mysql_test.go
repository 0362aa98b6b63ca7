//go:build mysql

package load_test

import (
	"fmt"
	"testing"

	"github.com/transload/transload/internal/testenv/mysqltest"
)

// MySQL purges when it starts a new binlog file, which the small size makes it do every second or so.
func TestLoadOutlastsRetentionOfMySQL(t *testing.T) {
	server := mysqltest.Start(t, fmt.Sprint("--binlog-expire-logs-seconds=", retention.Seconds()), "--max-binlog-size=256K", "--default-time-zone=+00:00")
	requireLoadOutlastsRetention(t, server.Endpoint)
}
