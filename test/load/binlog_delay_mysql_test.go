//go:build mysql

package load_test

import (
	"errors"
	"fmt"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/testenv/proxy"
)

// interposeBinlogGate puts a proxy into config, and returns a function that blocks and unblocks only its binlog connections.
func (f *fixture) interposeBinlogGate(config *source.Config) (link *proxy.Proxy, setBlocked func(bool)) {
	link = proxy.Interpose(f.t, &config.Address)
	config.PrefersTLS = false // TLS would hide the marker.
	link.SetMarker("@master_binlog_checksum")
	return link, func(isBlocked bool) { link.SetCondition(proxy.FromTarget, proxy.Condition{BlocksMarked: isBlocked}) }
}

const swappedRowCount = 2000

func (f *fixture) createSwappableTables() (swap func()) {
	f.execute("CREATE TABLE a (id INT PRIMARY KEY, note TEXT)", "CREATE TABLE b LIKE a")
	f.insertSeries("a", "n, REPEAT('a', 200)", swappedRowCount)
	f.insertSeries("b", "n, REPEAT('b', 200)", swappedRowCount)
	return func() { f.execute("SET lock_wait_timeout = 30", "RENAME TABLE a TO spare, b TO a, spare TO b") }
}

// Every row is read while the swap is unknown. The rows of the swapped tables and of their child are then dropped, and the others commit.
func testLoadReadsAheadOfTheBinlog(f *fixture) {
	swap := f.createSwappableTables()
	f.execute("CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES a (id) ON DELETE CASCADE)", "CREATE TABLE t (id INT PRIMARY KEY, note TEXT)")
	f.insertSeries("child", "n", swappedRowCount)
	f.insertSeries("t", "n, 'x'", swappedRowCount)
	_, setBlocked := f.interposeBinlogGate(&f.config)
	options := load.Options{ConnectionCount: 1, Throttle: rate.NewLimiter(2000, 100), ReadCounts: &load.ReadCounts{}}
	wait := f.startLoad(f.ctx, options)
	f.waitUntilCopied(1)
	setBlocked(true)
	swap()
	f.execute("DELETE FROM b WHERE id % 2 = 0")
	expected := f.changeFirstRowUnlogged()
	options.Throttle.SetLimit(rate.Inf)
	require.NoError(f.t, poll.WaitUntil(f.ctx, func() error {
		tables, err := load.ReadProgress(f.node.Machine.State(), options.ReadCounts)
		for _, table := range tables {
			if table.ReadRows != swappedRowCount {
				return fmt.Errorf("rows read of %s: expected %d, actual %d", table.Name, swappedRowCount, table.ReadRows)
			}
		}
		return err
	}))
	require.Less(f.t, f.countCopiedRows(), int64(swappedRowCount), "rows committed before their check")
	setBlocked(false)
	require.NoError(f.t, wait())
	require.Equal(f.t, expected, f.verify().ListDifferences())
}

// After the swap, every row differs at the first snapshot. The source sends them all, and none is reported.
func testVerifyReadsAheadOfTheBinlog(f *fixture) {
	swap := f.createSwappableTables()
	f.load(load.Options{})
	options := verify.Options{Source: f.config, ConnectionCount: 1, Throttle: rate.NewLimiter(2000, 100), ViewAt: f.newViewOpener(func() {})}
	options.Databases = []string{f.database}
	link, setBlocked := f.interposeBinlogGate(&options.Source)
	var report *verify.Report
	var verification errgroup.Group
	verification.Go(func() (err error) {
		report, err = verify.Run(f.ctx, options)
		return err
	})
	f.waitUntil("a range query has been compared", func() bool { return options.Throttle.Tokens() <= 0 })
	setBlocked(true)
	swap()
	expectedBytes := link.GetByteCount(proxy.FromTarget) + 3*swappedRowCount*200/2
	options.Throttle.SetLimit(rate.Inf)
	f.waitUntil("the rows of both tables have been sent", func() bool { return link.GetByteCount(proxy.FromTarget) >= expectedBytes })
	setBlocked(false)
	require.NoError(f.t, verification.Wait())
	require.Empty(f.t, report.ListDifferences())
	require.EqualValues(f.t, 2*swappedRowCount, report.ComparedRows)
}

func (f *fixture) waitUntil(description string, isMet func() bool) {
	f.t.Helper()
	require.NoError(f.t, poll.WaitUntil(f.ctx, func() error {
		if !isMet() {
			return errors.New("expected that " + description)
		}
		return nil
	}))
}
