//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestExcludedTablesStayOnTheSource(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE TABLE `old.log` (line TEXT) ENGINE = MyISAM CHARACTER SET gbk", "CREATE TABLE cache (id INT PRIMARY KEY)", "INSERT INTO cache VALUES (1)",
		"CREATE TABLE tags (id INT, FOREIGN KEY (id) REFERENCES cache (id) ON DELETE CASCADE)", "CREATE TABLE drafts (id INT)",
		"CREATE TRIGGER count_line AFTER INSERT ON `old.log` FOR EACH ROW SET @line_count = 1")
	check := []string{"migrate", "check", "--source", k.sourceEndpoint.FormatURL(), "--exclude-tables"}
	k.requireRejection("correct --exclude-tables", append(check, "shop.`old.log`,shop.Cache")...)
	k.requireRejection("references the excluded table `shop`.`cache`", append(check, "shop.`old.log`,shop.cache")...)
	k.follow("--exclude-tables", "shop.`old.log`, shop.drafts")

	k.execute("INSERT INTO `old.log` VALUES ('a')", "ALTER TABLE `old.log` ADD size INT", "DROP TRIGGER count_line", "CREATE PROCEDURE drafts() DO 1",
		"CREATE TRIGGER count_draft AFTER INSERT ON drafts FOR EACH ROW UPDATE totals SET entry_count = entry_count + 1", "INSERT INTO drafts VALUES (1)",
		"SET binlog_format = STATEMENT", "INSERT INTO drafts VALUES (2)")
	k.waitUntilApplied()
	k.execute("RENAME TABLE drafts TO articles")
	k.requireRejection("without `shop`.`tags`", "migrate", "start", "--source", k.sourceEndpoint.FormatURL(), "--exclude-tables", "shop.cache")
	k.follow("--exclude-tables", "shop.cache,shop.tags")
	k.execute("INSERT INTO cache VALUES (2)")
	k.RunCLI("migrate", "verify")
	k.execute("DROP PROCEDURE drafts", "CREATE TRIGGER clear_cache AFTER INSERT ON entries FOR EACH ROW DELETE FROM cache")
	k.waitUntilApplied()
	k.requireRejection("the excluded table `shop`.`cache`", "migrate", "cutover")
	k.RunCLI("migrate", "cutover", "--exclude", "trigger:shop.clear_cache")

	cluster := k.connect(k.Leader())
	tables, err := sqlclient.QueryColumn(t.Context(), cluster, "SHOW TABLES")
	require.NoError(t, err)
	require.Equal(t, []string{"articles", "entries", "totals"}, tables)
	requireRejected(t, cluster, "DROP TABLE IF EXISTS tags", "CREATE TABLE cache (id INT)", "RENAME TABLE entries TO cache", "DROP DATABASE shop")
	clustertest.Execute(t, cluster, "INSERT INTO articles VALUES (3)")
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "rollback")
	require.Equal(t, "3 2", queryValue(t, k.source, "SELECT CONCAT(entry_count, ' ', (SELECT COUNT(*) FROM cache)) FROM totals"))
}
