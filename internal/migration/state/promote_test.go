package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFenceGuarantee(t *testing.T) {
	for _, test := range []struct {
		phase    Phase
		step     UnfenceStep
		method   Fence
		expected FenceGuarantee
	}{
		{PhaseFollowing, "", Fence{}, FenceNotGuaranteed},
		{PhaseUnfencing, "", Fence{IsExternal: true}, FenceNotGuaranteed},
		{PhaseRollingBack, "", Fence{}, FencedContinuously},
		{PhaseRestoringSource, UnfenceNotSent, Fence{Schemas: &SchemaFence{}}, FencedContinuously},
		{PhaseRestoringSource, UnfenceUntilRestart, Fence{}, FencedAfterRestart},
		{PhaseRestoringSource, UnfenceUntilRestart, Fence{IsExternal: true}, FencedContinuously},
		{PhaseRestoringSource, UnfenceUntilRestart, Fence{Schemas: &SchemaFence{}}, FenceNotGuaranteed},
		{PhaseRestoringSource, "", Fence{}, FenceNotGuaranteed},
		{PhaseRolledBack, UnfenceUntilRestart, Fence{}, FenceNotGuaranteed},
	} {
		current := Record{Phase: test.phase, Attempt: &Attempt{UnfenceStep: test.step}, Fence: test.method}
		require.Equal(t, test.expected, current.GetFenceGuarantee(), "%+v", test)
	}
}

func TestPromotionRequiresConfirmation(t *testing.T) {
	stopped, fenced := PromoteRequest{SourceIsStopped: true}, PromoteRequest{ExternalFence: true}
	for index, test := range []struct {
		request            PromoteRequest
		guarantee          FenceGuarantee
		hasProxiedSessions bool
		expectedError      string
	}{
		{PromoteRequest{}, FencedContinuously, true, ""},
		{PromoteRequest{}, FencedAfterRestart, false, "--source-is-stopped"},
		{stopped, FencedAfterRestart, true, ""},
		{fenced, FencedAfterRestart, true, "proxied connections"},
		{stopped, FenceNotGuaranteed, false, "--external-fence"},
		{fenced, FenceNotGuaranteed, false, ""},
		{fenced, FenceNotGuaranteed, true, "proxied connections"},
		{PromoteRequest{SourceIsStopped: true, ExternalFence: true}, FenceNotGuaranteed, true, ""},
	} {
		requireErrorText(t, test.expectedError, test.request.CheckConfirmation(test.guarantee, test.hasProxiedSessions), index)
	}
}
