//go:build mysql

package source

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestSchemaOfSnapshotIsReadDespiteRecurringDDL(t *testing.T) {
	ctx, selection := t.Context(), Selection{Databases: []string{"d"}}
	config, err := ParseURL(mysqltest.Start(t).FormatURL())
	require.NoError(t, err)
	conn, err := Connect(ctx, config)
	require.NoError(t, err)
	defer conn.Close()
	changed := map[ddl.Name]bool{}
	for _, name := range []string{"busy", "absent", "report"} {
		changed[ddl.Name{Database: "d", Name: name}] = true
	}
	for _, test := range []struct {
		statements    []string
		expectedError error
	}{
		{[]string{"CREATE INDEX by_id ON busy (id)"}, nil},
		{[]string{"DROP TABLE busy"}, nil},
		{[]string{"DROP TABLE busy", "CREATE TABLE busy (other TEXT)"}, nil},
		{[]string{"CREATE TABLE IF NOT EXISTS absent (id INT)", "CREATE TABLE unknown (id INT)"}, nil},
		{[]string{"CREATE TABLE IF NOT EXISTS stable (id INT)"}, ErrDefinitionChanged},
		{[]string{"DROP TABLE stable", "CREATE TABLE stable (id INT)"}, ErrDefinitionChanged},
		{[]string{"RENAME TABLE busy TO absent"}, ErrDefinitionChanged},
		{[]string{"DROP VIEW report"}, ErrDefinitionChanged},
	} {
		require.NoError(t, conn.Execute(ctx, "DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d",
			"CREATE TABLE busy (id INT)", "CREATE TABLE stable (id INT)", "CREATE VIEW report AS SELECT 1"))
		snapshot, err := OpenSnapshot(ctx, config, SnapshotOptions{ConnectionCount: 1, Databases: selection.Databases})
		require.NoError(t, err)
		expected, err := snapshot.ReadSchema(ctx, selection, nil)
		require.NoError(t, err)
		known, err := snapshot.readVolatileTables(ctx, selection, changed)
		require.NoError(t, err)
		require.NoError(t, conn.Execute(ctx, test.statements...))
		actual, err := snapshot.readRemainingSchema(ctx, selection, known, changed)
		snapshot.Close()
		if require.ErrorIs(t, err, test.expectedError, test.statements); err == nil {
			require.Equal(t, expected.Definitions, actual.Definitions, test.statements)
			require.Len(t, actual.Tables, len(expected.Tables), test.statements)
		}
	}
}
