package fence

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/source"
)

// findFirstChance polls one session that runs writes of duration without a gap, from startTime until endTime.
func findFirstChance(waiter *LongWriteWaiter, duration, startTime, endTime time.Duration) (chanceTime time.Duration) {
	for chanceTime = startTime; chanceTime < endTime; chanceTime += longWritePollInterval {
		write := source.RunningStatement{ConnectionID: 1, Seconds: int(chanceTime/time.Second - chanceTime.Truncate(duration)/time.Second)}
		if len(waiter.selectLongWrites([]source.RunningStatement{write}, time.Time{}.Add(chanceTime))) == 0 {
			break
		}
	}
	return chanceTime
}

func TestFenceWaitsForTheWholeOfOneLongWrite(t *testing.T) {
	require.Equal(t, time.Minute, findFirstChance(&LongWriteWaiter{}, time.Hour, 2*time.Second, time.Minute))
}

func TestShortWriteAcrossATickDelaysTheFenceByOnePoll(t *testing.T) {
	require.Equal(t, time.Second+longWritePollInterval, findFirstChance(&LongWriteWaiter{}, 30*time.Millisecond, time.Second, time.Minute))
}

func TestFenceIsTriedNearTheEndOfAWriteOfABatchWithoutGaps(t *testing.T) {
	for duration := 2100 * time.Millisecond; duration < 9*time.Second; duration += 370 * time.Millisecond {
		for _, startTime := range []time.Duration{time.Second, duration + 1500*time.Millisecond} {
			// The start of the first write is known only to within a second, so one try may fail.
			var waiter LongWriteWaiter
			chanceTime := findFirstChance(&waiter, duration, startTime, time.Hour)
			if duration-chanceTime%duration >= time.Second {
				chanceTime = findFirstChance(&waiter, duration, chanceTime+time.Second, time.Hour)
			}
			require.Less(t, chanceTime, startTime+4*duration, "duration %s, start %s", duration, startTime)
			require.Less(t, duration-chanceTime%duration, time.Second, "duration %s, start %s", duration, startTime)
		}
	}
}

func TestTimeoutNamesTheLongWriteWithoutItsLiterals(t *testing.T) {
	errTimeout := errors.New("timeout")
	ctx, cancel := context.WithCancelCause(t.Context())
	err := waitForWrites(ctx, func() (*source.RunningStatement, error) {
		cancel(errTimeout)
		return &source.RunningStatement{ConnectionID: 7, Seconds: 40, Text: "UPDATE t SET password = 'secret'"}, nil
	})
	require.ErrorIs(t, err, errTimeout)
	require.Regexp(t, `connection 7 .* 40 s.*UPDATE t SET password = \?$`, err.Error())
}
