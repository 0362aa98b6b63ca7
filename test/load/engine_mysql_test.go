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
