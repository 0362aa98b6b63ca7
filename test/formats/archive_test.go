package formats

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

// From entry version 10 on, a fixture has an encrypted archive and its key.
const archiveName, keyName = "archive", "archive.key"

func formatInputFlag(directory string) string {
	return "--input=" + filepath.Join(directory, archiveName)
}

func formatKeyFlag(directory string) string {
	return "--encryption-key-file=" + filepath.Join(directory, keyName)
}

func enableArchive(t *testing.T, server *localcluster.Process, directory string) {
	clustertest.RunCLI(t, "archive", "enable", "--cluster", server.Address, "--to", filepath.Join(directory, archiveName),
		"--ship-interval=100ms", "--backup-interval=876000h", "--archive-retention=876000h")
	clustertest.WaitUntil(t, func() error {
		_, err := clustertest.TryCLI(t, "archive", "verify", formatInputFlag(directory), formatKeyFlag(directory))
		return err
	})
}

// waitForArchive returns once the archive has the last transaction of server. It compares no times, because a fixture's may be later than the clock.
func waitForArchive(t *testing.T, server *localcluster.Process, directory string) {
	var lastNumber string
	require.NoError(t, clustertest.Connect(t, server.Endpoint, "").QueryRowContext(t.Context(),
		"SELECT SUBSTRING_INDEX(SUBSTRING_INDEX(@@gtid_executed, CONCAT(@@server_uuid, ':1-'), -1), ',', 1)").Scan(&lastNumber))
	endPattern := regexp.MustCompile(`("gtids": ".*-|"last_number": )` + lastNumber + `["\n]`)
	clustertest.WaitUntil(t, func() error {
		periods, err := clustertest.TryCLI(t, "archive", "list", "--json", formatInputFlag(directory), formatKeyFlag(directory))
		if err == nil && !endPattern.MatchString(periods) {
			return fmt.Errorf("no period of the archive ends at GTID number %s: %s", lastNumber, periods)
		}
		return err
	})
}

// checkArchive restores the fixture's archive as it is, and again after server has appended its later writes.
func checkArchive(t *testing.T, server *localcluster.Process, directory string, expected map[string]tabledigest.Digest) {
	inputFlag, restored := formatInputFlag(directory), clustertest.StartUpstream(t)
	queries := slices.DeleteFunc(slices.Collect(maps.Keys(expected)), func(query string) bool { return query == identityQuery })
	restoreData(t, restored, inputFlag, formatKeyFlag(directory))
	require.Subset(t, expected, computeResponses(t, restored, queries))

	enableArchive(t, server, directory)
	waitForArchive(t, server, directory)
	clustertest.RunCLI(t, "archive", "verify", inputFlag, formatKeyFlag(directory))
	restoreData(t, restored, inputFlag, formatKeyFlag(directory))
	require.Equal(t, computeResponses(t, server, queries), computeResponses(t, restored, queries))
}
