package maintenance

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedTaskSkipsOthersOnlyAfterTheLossOfTheSession(t *testing.T) {
	var runCount int
	newTask := func(name string, err error) PeriodicTask {
		return PeriodicTask{name, func(context.Context) error {
			runCount++
			return err
		}}
	}
	tasks := []PeriodicTask{newTask("tune", errors.New("denied")), newTask("fence", nil), newTask("reserve", errors.New("busy"))}
	require.EqualError(t, RunRound(t.Context(), tasks, func(context.Context) error { return nil }), "tune: denied\nreserve: busy")
	require.Equal(t, 3, runCount)
	require.EqualError(t, RunRound(t.Context(), tasks, func(context.Context) error { return io.EOF }), "tune: denied")
	require.Equal(t, 4, runCount)
}
