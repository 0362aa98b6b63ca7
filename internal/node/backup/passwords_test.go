package backup

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

func TestOnlyTheNodesPasswordUnsealsABackup(t *testing.T) {
	original, err := json.Marshal(state.Record{
		Source: source.Config{Password: "hidden-1"}, Replica: &source.Config{Password: "hidden-2"}, Reverse: &state.ReverseStream{Password: "hidden-3"},
	})
	require.NoError(t, err)
	for _, c := range []struct{ sealingPassword, unsealingPassword string }{{"a", "a"}, {"a", "b"}, {"", ""}} {
		sealed, err := NewPasswordSealer(c.sealingPassword).SealRecord(state.RecordName, original)
		require.NoError(t, err)
		require.NotContains(t, string(sealed), "hidden-")
		unsealed, isIncomplete, err := NewPasswordSealer(c.unsealingPassword).UnsealRecord(state.RecordName, sealed)
		require.NoError(t, err)
		if require.Equal(t, c.unsealingPassword != "a", isIncomplete); isIncomplete {
			require.NotRegexp(t, `"password":"[^"]`, string(unsealed))
		} else {
			require.JSONEq(t, string(original), string(unsealed))
		}
	}
}
