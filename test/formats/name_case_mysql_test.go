//go:build mysql

package formats

import (
	"flag"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

var lowercaseFixtureName = flag.String("add-lowercase-fixture", "", "name of a fixture with lower_case_table_names=1 to write")

// Only a MySQL source can set lower_case_table_names, so writeFixture cannot produce entry format 7.
func TestWriteLowercaseFixture(t *testing.T) {
	if *lowercaseFixtureName == "" {
		t.Skip("-add-lowercase-fixture is not set")
	}
	path := filepath.Join("testdata", *lowercaseFixtureName+".tar.gz")
	require.NoFileExists(t, path)
	source, server, directory := mysqltest.Start(t, mysqltest.LowerCaseTableNames), clustertest.StartUpstream(t, retentionFlag), t.TempDir()
	clustertest.Execute(t, source.Connect(t, ""), "CREATE DATABASE Shop", "CREATE TABLE Shop.Notes (line TEXT)",
		"CREATE TABLE Shop.Items (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20))", "CREATE VIEW Shop.Names AS SELECT name FROM SHOP.ITEMS")
	// The state precedes the migration, so opening the fixture applies the entry that sets the variable.
	flushedDirectory := copyState(t, server)
	completeMigration(t, server, source.FormatURL())
	clustertest.Execute(t, clustertest.Connect(t, server.Endpoint, "SHOP"), "INSERT INTO ITEMS (name) VALUES ('bolt')", "INSERT INTO NOTES VALUES ('twice')")
	clustertest.RunCLI(t, "backup", "--cluster", server.Address, "--output", filepath.Join(directory, "backup"))
	packFixture(t, server, []string{lowercaseQuery, "SELECT * FROM shop.notes", "SHOW TABLES FROM Shop"}, flushedDirectory, directory, path)
	checkFixture(t, path)
}
