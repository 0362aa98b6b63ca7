package source

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMayBeCommitting(t *testing.T) {
	const first, second = "11111111-1111-1111-1111-111111111111", "22222222-2222-2222-2222-222222222222"
	sessions := map[uint32]sessionActivity{7: {state: stateIdle}, 8: {state: "Waiting for global read lock"}, 9: {state: "waiting for handler commit"}}
	for owned, expected := range map[string]bool{
		first + ":1#7:2#8":                 false,
		first + ":1#7" + second + ":1#8":   false,
		first + ":1#7," + second + ":1#8":  false,
		first + ":1#7" + second + ":a:1#9": true,
		first + ":1#9:2#7":                 true,
		first + ":1#10":                    true,
		first + ":1":                       true,
	} {
		require.Equal(t, expected, mayBeCommitting(owned, sessions), owned)
	}
}
