package upkeep

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedDutySkipsOthersOnlyAfterTheLossOfTheSession(t *testing.T) {
	var runCount int
	newDuty := func(name string, err error) Duty {
		return Duty{name, func(context.Context) error {
			runCount++
			return err
		}}
	}
	duties := []Duty{newDuty("tune", errors.New("denied")), newDuty("fence", nil), newDuty("reserve", errors.New("busy"))}
	require.EqualError(t, RunRound(t.Context(), duties, func(context.Context) error { return nil }), "tune: denied\nreserve: busy")
	require.Equal(t, 3, runCount)
	require.EqualError(t, RunRound(t.Context(), duties, func(context.Context) error { return io.EOF }), "tune: denied")
	require.Equal(t, 4, runCount)
}
