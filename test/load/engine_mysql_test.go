//go:build mysql

package load_test

import (
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/load"
)

// A snapshot reads the latest rows of a MyISAM table, so the stream would insert them a second time.
func testTableThatLeavesInnoDBIsRefused(f *fixture) {
	f.createAlterableTable("")
	release := f.startBlockedLoad(f.ctx)
	f.execute("ALTER TABLE t ENGINE = MyISAM", "UPDATE t SET b = b + 1")
	require.ErrorContains(f.t, release(), "`t` ENGINE=InnoDB")

	f.execute("ALTER TABLE t ENGINE = InnoDB")
	f.load(load.Options{})
	f.requireEqual()
}

// The binlog does not show an engine that comes from default_storage_engine.
func testNewTableOutsideInnoDBIsRefused(f *fixture) {
	f.createAlterableTable("")
	release := f.startBlockedLoad(f.ctx)
	f.execute("SET default_storage_engine = MyISAM", "CREATE TABLE events (a INT)", "SET default_storage_engine = InnoDB", "ALTER TABLE t FORCE")
	f.beforeRenewal = func() { f.execute("INSERT INTO events VALUES (1)") }
	require.ErrorContains(f.t, release(), "`events` ENGINE=InnoDB")

	f.execute("ALTER TABLE events ENGINE = InnoDB")
	f.load(load.Options{})
	f.requireEqual()
}

func testLockedCopyNeedsNoWritePrivilege(f *fixture) {
	f.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, doubled INT AS (n * 2) STORED, n INT) ENGINE = MyISAM", "INSERT INTO t (n) VALUES (1), (2)",
		"CREATE USER copier", "GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, CREATE TEMPORARY TABLES, RELOAD, LOCK TABLES, PROCESS, REPLICATION SLAVE, "+
			"REPLICATION CLIENT, XA_RECOVER_ADMIN, SYSTEM_VARIABLES_ADMIN ON *.* TO copier")
	defer f.execute("DROP USER copier")
	f.config.User, f.config.Password = "copier", ""
	f.load(load.Options{})
	f.requireEqual()
}
