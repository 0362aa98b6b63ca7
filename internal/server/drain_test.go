package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseIsGivenUpWhileASlowTransactionIsOpen(t *testing.T) {
	server := startServer(t, Config{DrainTimeout: 10 * time.Second})
	slow := connect(t, server.root, "CREATE DATABASE d", "CREATE TABLE d.t (id INT)", "BEGIN", "INSERT INTO d.t VALUES (1)")
	paused := make(chan struct{})
	go func() {
		defer close(paused)
		server.PauseTransactions(t.Context())
	}()
	require.Eventually(t, func() bool { return server.pause.Load() != nil }, testTimeout, time.Millisecond)
	requireOutcome(t, 0, connect(t, server.root), "INSERT INTO d.t VALUES (2)")
	requireOutcome(t, 0, slow, "COMMIT")
	<-paused
	require.NoError(t, (*server.pause.Load()).Err(), "the last pause lasts")
}

func TestPauseAdmitsAReaderThatBlocksDDL(t *testing.T) {
	server := startServer(t, Config{})
	reader := connect(t, server.root, "CREATE DATABASE d", "CREATE TABLE d.t (id INT)", "START TRANSACTION READ ONLY", "SELECT * FROM d.t")
	writer, result := connect(t, server.root), make(chan error, 1)
	go func() {
		_, err := writer.ExecContext(t.Context(), "TRUNCATE d.t")
		result <- err
	}()
	require.Eventually(t, func() bool { return server.config.Transactions.GetWaiterCount() == 1 }, testTimeout, time.Millisecond)
	server.pause.Store(new(t.Context()))
	requireOutcome(t, 0, reader, "SELECT * FROM d.t FOR SHARE")
	requireOutcome(t, 0, reader, "COMMIT")
	require.NoError(t, <-result)
}
