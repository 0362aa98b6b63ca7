//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestFinishTakesOnlyACompletelyMigratedSourceOffline(t *testing.T) {
	t.Parallel()
	const errorOfflineMode, offlineNote = 3032, "now accepts only accounts"
	for name, scenario := range map[string]struct {
		mysqldOptions, startFlags, cutoverFlags, finishFlags []string
		expectedText                                         string
		expectedLoginError                                   int
	}{
		"8.4":               {expectedText: offlineNote, expectedLoginError: errorOfflineMode},
		"5.7":               {mysqldOptions: []string{mysqltest.MySQL57}, expectedText: offlineNote, expectedLoginError: errorOfflineMode},
		"no reverse stream": {startFlags: []string{"--databases", "shop,other"}, cutoverFlags: []string{"--no-reverse-stream"}, expectedText: offlineNote, expectedLoginError: errorOfflineMode},
		"other database":    {startFlags: []string{"--databases", "shop"}, expectedText: "database `other` was not migrated"},
		"excluded table":    {startFlags: []string{"--exclude-tables", "other.notes"}, expectedText: "it has excluded tables"},
		"flag":              {finishFlags: []string{"--keep-source-readable"}, expectedText: "completed"},
	} {
		t.Run(name, func(t *testing.T) {
			k := newMySQLTakeover(t, 1, scenario.mysqldOptions...)
			k.execute("CREATE DATABASE other", "CREATE TABLE other.notes (id INT PRIMARY KEY)", "CREATE USER app IDENTIFIED BY 'secret'")
			k.follow(scenario.startFlags...)
			k.RunCLI(append([]string{"migrate", "cutover", "--source-restarts-read-only"}, scenario.cutoverFlags...)...)
			require.Contains(t, k.RunCLI(append([]string{"migrate", "finish"}, scenario.finishFlags...)...), scenario.expectedText)
			require.Equal(t, scenario.expectedLoginError, k.tryLoginAt(k.sourceEndpoint, "app", "secret"))
		})
	}
}
