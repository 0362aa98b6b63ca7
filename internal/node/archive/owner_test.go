package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/node/backup"
)

func TestForeignObjectsAreIgnored(t *testing.T) {
	store := memoryStore{map[string][]byte{}, func(string) {}}
	claimNewStore(t, store)
	expected, err := readOwner(t.Context(), store)
	require.NoError(t, err)
	segment := segmentID{1, 1, 5}
	for _, name := range []string{ownerDirectory + "/.DS_Store", formatOwnerName(expected.ServerUUID) + ".bak", segment.formatName() + ".partial"} {
		require.NoError(t, putDocument(t.Context(), store, name, 0))
	}
	actual, err := readOwner(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.ErrorIs(t, requireSegments(t.Context(), store, segment), backup.ErrDamaged)
}
