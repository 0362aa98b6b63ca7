package proxying

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
)

func TestProxyRouteFollowsThePhase(t *testing.T) {
	for phase, expected := range map[state.Phase]proxy.Route{
		state.PhaseFollowing:       {Side: proxy.Source},
		state.PhaseAborted:         {Side: proxy.Source},
		state.PhaseCuttingOver:     {Side: proxy.Source, IsHeld: true},
		state.PhaseUnfencing:       {Side: proxy.Source, IsHeld: true},
		state.PhaseCompleted:       {Side: proxy.Cluster},
		state.PhaseRollingBack:     {Side: proxy.Cluster, IsHeld: true},
		state.PhaseRestoringSource: {Side: proxy.Source, IsHeld: true},
		state.PhaseRolledBack:      {Side: proxy.Source},
	} {
		actual := newProxyRoute(&state.Record{Phase: phase, Proxy: &state.ProxySettings{}})
		require.Equal(t, expected, proxy.Route{Side: actual.Side, IsHeld: actual.IsHeld}, phase)
	}
}
