package proxying

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeHostNamesAreResolvedForTheAccountCheck(t *testing.T) {
	lookUp := func(_ context.Context, _, host string) ([]netip.Addr, error) {
		if host != "db1" {
			return nil, errors.New("no such host")
		}
		return []netip.Addr{netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("::ffff:192.0.2.1")}, nil
	}
	for host, expected := range map[string]string{"db1": "192.0.2.1", "192.0.2.2": "192.0.2.2", "localhost": "127.0.0.1"} {
		require.Equal(t, []netip.Addr{netip.MustParseAddr(expected)}, resolveNodeHost(t.Context(), host, lookUp), host)
	}
	require.Empty(t, resolveNodeHost(t.Context(), "unknown", lookUp))
}
