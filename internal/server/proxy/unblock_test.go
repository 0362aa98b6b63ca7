package proxy

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/stretchr/testify/require"
)

type heldMigration struct{ Migration }

func (heldMigration) GetProxyRoute() *Route {
	return &Route{IsEnabled: true, IsHeld: true, DrainTimeout: time.Second}
}

type lockingConnection struct {
	Connection
	onRelease func()
}

func (lockingConnection) GetStatusFlags() uint16 { return mysql.SERVER_STATUS_IN_TRANS }

func (c lockingConnection) ReleaseLocks() { c.onRelease() }

func TestWriteThatOutlastsTheDrainEndsOnlyOldTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(Config{Migration: heldMigration{}})
		addSession := func(onRelease func()) *Session {
			session := &Session{proxy: p, connection: lockingConnection{onRelease: onRelease}}
			session.summary.Store(&summary{})
			session.activityStart.Store(new(time.Now()))
			p.sessions[session] = struct{}{}
			return session
		}
		writer := addSession(nil)
		writer.mutex.Lock()
		writer.isWriting.Store(true)
		holder := addSession(func() { writer.isWriting.Store(false) })
		time.Sleep(time.Millisecond)

		response, err := p.HandleRequest(t.Context(), Request{Drain: &DrainRequest{IsCommitted: true}})
		require.NoError(t, err)
		require.True(t, response.HasRunningWrite)
		require.NoError(t, holder.failure)

		recent := addSession(nil)
		holder.login.ConnectionID = 7
		response, err = p.HandleRequest(t.Context(), Request{UnblocksWrites: true, Blockers: &Blockers{ClusterIDs: []uint32{8}}})
		require.NoError(t, errors.Join(err, holder.failure))
		require.True(t, response.HasRunningWrite)
		response, err = p.HandleRequest(t.Context(), Request{UnblocksWrites: true})
		require.NoError(t, err)
		require.False(t, response.HasRunningWrite)
		require.ErrorIs(t, holder.failure, ErrSessionEnded)
		require.NoError(t, writer.failure)
		require.NoError(t, recent.failure)
	})
}
