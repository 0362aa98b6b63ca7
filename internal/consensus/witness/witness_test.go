package witness

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerdicts(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "witness")
	witness := New(directory, "cluster", 1)
	require.Equal(t, Unknown, witness.Check(7, 0))
	require.NoError(t, witness.Record(3), "an inactive witness ignores records")
	require.Equal(t, Unknown, witness.Check(7, 3))

	require.NoError(t, witness.Activate(7, 4))
	require.NoError(t, witness.Record(5))
	witness.Close()
	require.Equal(t, Behind, witness.Check(7, 4))
	require.Equal(t, Current, witness.Check(7, 5))
	require.Equal(t, Current, witness.Check(7, 6))
	require.Equal(t, Unknown, witness.Check(8, 5), "another history of the directory")
	require.Equal(t, Unknown, New(directory, "cluster", 2).Check(7, 5))

	require.NoError(t, os.Chmod(directory, 0o777))
	require.Equal(t, Unknown, witness.Check(7, 5))
	require.Error(t, witness.Activate(7, 5))
	require.NoError(t, os.Chmod(directory, 0o700))

	record, err := os.ReadFile(witness.path)
	require.NoError(t, err)
	record[16]--
	require.NoError(t, os.WriteFile(witness.path, record, 0o600))
	require.Equal(t, Unknown, witness.Check(7, 5))
	require.NoError(t, witness.Remove())
	require.NoFileExists(t, witness.path)
}
