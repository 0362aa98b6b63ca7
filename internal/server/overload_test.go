package server

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// singleTransactionLimiter rejects a transaction while another is open.
type singleTransactionLimiter chan struct{}

func (l singleTransactionLimiter) Acquire(context.Context) (admission.Ticket, error) {
	select {
	case l <- struct{}{}:
		return 1, nil
	default:
		return 0, admission.ErrOverloaded
	}
}

func (l singleTransactionLimiter) Release(admission.Ticket) { <-l }

func (singleTransactionLimiter) GetWaiterCount() int { return 0 }

func TestOverloadRejectsOnlyNewTransactions(t *testing.T) {
	server := startServer(t, Config{TransactionLimiter: make(singleTransactionLimiter, 1)})
	admitted := connect(t, server.root, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "BEGIN")
	rejected := connect(t, server.root, "SELECT id FROM d.t")
	requireOutcome(t, sqlerror.Deadlock, rejected, "BEGIN")
	requireOutcome(t, sqlerror.Deadlock, rejected, "INSERT INTO d.t VALUES (2)")

	followerSocket, leaderSocket := net.Pipe()
	server.tasks.Go(func() { server.serveForwardedSession(leaderSocket) })
	follower := server.newLink(t.Context(), followerSocket, nil)
	require.NoError(t, follower.queueMessage(append(follower.beginMessage(messageOpen), "{}"...)))
	require.NoError(t, follower.sendMessage((&request{text: "DO 1", beginsTransaction: true}).append(follower.beginMessage(messageRequest))))
	reply, err := decodeResponse((<-follower.messages)[1:])
	require.NoError(t, err)
	require.EqualValues(t, sqlerror.Deadlock, reply.failure.Number)
	require.False(t, reply.inTransaction)

	requireOutcome(t, 0, admitted, "INSERT INTO d.t VALUES (1)")
	requireOutcome(t, 0, admitted, "COMMIT")
	requireOutcome(t, 0, rejected, "INSERT INTO d.t VALUES (2)")
}
