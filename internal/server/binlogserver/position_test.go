package binlogserver

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/binlog"
)

func TestTruncatedPositionIsExpanded(t *testing.T) {
	const serverID, size = 7, positionModulus + 9000
	sparseFile, err := os.Create(filepath.Join(t.TempDir(), "binlog"))
	require.NoError(t, err)
	defer sparseFile.Close()
	require.NoError(t, sparseFile.Truncate(size))
	for _, position := range []int64{4, 1000, 3000, positionModulus + 2000, positionModulus + 3000} {
		_, err := sparseFile.WriteAt(binlog.NewEncoder(serverID).EncodeRotate(position, time.Unix(1, 0), "next"), position)
		require.NoError(t, err)
	}
	for position, expected := range map[int64]int64{4: 4, 1000: 1000, 2000: positionModulus + 2000, 9000: size, 9001: 9001} {
		actual, err := expandPosition(sparseFile, size, position, serverID)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for position, expected := range map[int64]string{3000: "matches 2 events", 5000: "matches 0 events"} {
		_, err := expandPosition(sparseFile, size, position, serverID)
		require.ErrorContains(t, err, expected)
	}
}
