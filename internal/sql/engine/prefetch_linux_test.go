package engine_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Statements prefetch only while reads miss the page cache.
func TestResultsFromDiskEqualThoseFromMemory(t *testing.T) {
	var members []string
	for value := 1100; value > 0; value -= 17 {
		members = append(members, fmt.Sprint(value))
	}
	list := "(" + strings.Join(members, ", ") + ")"
	for _, condition := range []string{
		"WHERE id IN " + list, "WHERE id IN " + list + " FOR UPDATE", "FORCE INDEX (k) WHERE k IN " + list,
		"FORCE INDEX (k) WHERE k < 200 ORDER BY k", "FORCE INDEX (k) WHERE k < 200 ORDER BY k DESC LIMIT 70",
	} {
		server := startWithSequence(t)
		client := server.Connect(t)
		client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, k INT, v TEXT, KEY (k)); INSERT INTO t SELECT i, i * 389 % 1000, HEX(RANDOM_BYTES(400)) FROM n;" +
			"BEGIN; DELETE FROM t WHERE id BETWEEN 100 AND 150; UPDATE t SET k = k - 1 WHERE id < 50")
		query := "SELECT id, k, CRC32(v) FROM t " + condition
		expected := client.MustExecute(query).String()
		require.NoError(t, server.Machine.Flush())
		paths, err := filepath.Glob(filepath.Join(t.TempDir(), "../*/state/*/*.sst"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			file, err := os.Open(path)
			require.NoError(t, err)
			require.NoError(t, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
		client.RequireRows(query, expected)
	}
}
