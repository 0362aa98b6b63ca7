package eventloop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpinBudgetFollowsTheOutcomeOfPolling(t *testing.T) {
	const idlePeriodCount = 100 * spinTimeoutCost
	var budget spinBudget
	countSpins := func(outcome int32) (spinCount int) {
		for range idlePeriodCount {
			if budget.admitSpin() {
				spinCount++
				budget.add(outcome)
			}
		}
		return spinCount
	}
	require.Equal(t, idlePeriodCount, countSpins(spinSuccessCredit))
	require.InDelta(t, (idlePeriodCount+maxSpinBudget)/spinTimeoutCost, countSpins(-spinTimeoutCost), 1)
	require.InDelta(t, idlePeriodCount, countSpins(spinSuccessCredit), spinTimeoutCost)
}
