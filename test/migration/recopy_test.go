package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestRecopyAndExclusionFromTheBuiltInUpstream(t *testing.T) {
	k := newUpstreamTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE TABLE scratch (id INT)")
	k.follow("--exclude-tables", "shop.scratch")
	k.RunCLI("migrate", "pause")
	require.Contains(t, k.RunCLI("migrate", "recopy", "--tables", "shop.totals"), "shop.totals (pending)")
	k.writeEntries(k.source, 3)
	k.execute("INSERT INTO scratch VALUES (1)", "DROP TABLE scratch")
	k.RunCLI("migrate", "resume")
	k.RunCLI("migrate", "cutover")
	k.requireSameData()
}

func TestPromotionNamesInvalidTables(t *testing.T) {
	k := newUpstreamTakeover(t, 1)
	k.createLedger()
	link := k.addProxy()
	k.follow()
	k.RunCLI("migrate", "pause")
	k.RunCLI("migrate", "recopy", "--tables", "shop.entries")
	link.Close()
	k.requireRejection("`shop`.`entries` was not copied again", "migrate", "promote", "--external-fence")
	k.RunCLI("migrate", "promote", "--external-fence", "--accept-differences")
	cluster := k.connect(k.Leader())
	require.EqualValues(t, errorReadOnly, tryWrite(t, cluster))
	clustertest.Execute(t, cluster, "CREATE TABLE replacement LIKE entries", "DROP TABLE entries", "RENAME TABLE replacement TO entries")
	require.Zero(t, tryWrite(t, cluster))
}
