package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type idleConnection struct {
	release  func()
	isClosed bool
}

func (c *idleConnection) Close() error {
	c.isClosed = true
	go c.release()
	return nil
}

func TestConnectionLimitEvictsOnlyTheOldestIdleConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit, startTime := NewConnectionLimit(2), time.Now()
		connections := make([]idleConnection, 3)
		for index := range connections {
			connections[index].release = limit.Admit(&connections[index])
		}
		require.Equal(t, evictionDelay, time.Since(startTime))
		require.True(t, connections[0].isClosed)
		require.False(t, connections[1].isClosed)
	})
}
