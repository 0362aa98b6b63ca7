package server

import (
	"slices"

	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/systemtable"
)

// countedCommands are the first keywords that have a Com_ status variable.
var countedCommands = [...]string{"select", "insert", "update", "delete", "begin", "commit", "rollback", "replace"}

// findCommandIndex returns the index in countedCommands of a statement that starts with keyword, or -1.
func findCommandIndex(keyword lexer.Token) int {
	index := slices.IndexFunc(countedCommands[:], keyword.Is)
	switch {
	case index >= 0:
	case keyword.Is("start"):
		return slices.Index(countedCommands[:], "begin")
	case keyword.Is("with"), keyword.Is("("):
		return slices.Index(countedCommands[:], "select")
	}
	return index
}

// ReadStatusCounters implements systemtable.Monitor.
func (s *session) ReadStatusCounters(isGlobal bool) map[string]uint64 {
	server := s.server
	total, locks := server.processes.sumCounters(), server.config.Transactions.GetLockCounters()
	scoped := total
	if !isGlobal {
		s.process.mutex.Lock()
		scoped = s.process.counters
		s.process.mutex.Unlock()
	}
	processes, runningCount := server.processes.list(), uint64(0)
	for _, p := range processes {
		if p.describe().Command != systemtable.ProcessSleep {
			runningCount++
		}
	}
	waits, _ := server.config.Transactions.ListLockWaits() // A follower has no locks.
	waitingSessions := map[uint64]struct{}{}
	for _, wait := range waits {
		if wait.Kind.IsDataLock() {
			waitingSessions[wait.Requester.SessionID] = struct{}{}
		}
	}
	counters := map[string]uint64{
		"Aborted_connects":                  uint64(server.failedLoginCount.Load()),
		"Connection_errors_max_connections": uint64(server.rejectedConnectionCount.Load()),
		"Connections":                       server.acceptedConnectionCount.Load(),
		"Innodb_deadlocks":                  locks.DeadlockCount.Load(),
		"Innodb_row_lock_current_waits":     uint64(len(waitingSessions)),
		"Innodb_row_lock_time":              locks.RowWaitMicroseconds.Load() / 1000,
		"Innodb_row_lock_waits":             locks.RowWaitCount.Load(),
		"Prepared_stmt_count":               uint64(server.preparedCount.Load()),
		"Queries":                           total.count,
		"Questions":                         scoped.count,
		"Slow_queries":                      server.slowQueryCount.Load(),
		"Threads_connected":                 uint64(len(processes)),
		"Threads_running":                   runningCount,
	}
	for index, command := range countedCommands {
		counters["Com_"+command] = scoped.commandCounts[index]
	}
	return counters
}
