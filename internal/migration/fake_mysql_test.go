package migration_test

import (
	"fmt"
	"testing"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqlfake"
)

// fakeTakeover is a takeover whose source passes for MySQL. k.source bypasses the fake.
type fakeTakeover struct {
	takeover
	mysql *mysqlfake.Server
}

const mysql57Version = "5.7.44"

// startFakeMySQL returns a fake in front of s, and its URL.
func (s *server) startFakeMySQL() (*mysqlfake.Server, string) {
	fake, endpoint := mysqlfake.Start(s.t, s.endpoint.Address), s.endpoint
	endpoint.Address = fake.Address
	return fake, endpoint.FormatURL()
}

func newFakeTakeover(t *testing.T, statements ...string) fakeTakeover {
	k := fakeTakeover{takeover: newTakeover(t, statements...)}
	k.mysql, k.sourceURL = k.source.startFakeMySQL()
	return k
}

func (k fakeTakeover) setVersion(version string) {
	k.mysql.UseState(func(state *mysqlfake.State) { state.Version = version })
}

func (k fakeTakeover) setVariable(name, value string) {
	k.mysql.UseState(func(state *mysqlfake.State) { state.Variables[name] = value })
}

func (k fakeTakeover) waitForSource(isExpected func(*mysqlfake.State) bool) {
	k.Helper()
	clustertest.WaitUntil(k, func() (err error) {
		k.mysql.UseState(func(state *mysqlfake.State) {
			if !isExpected(state) {
				err = fmt.Errorf("unexpected state %+v", state)
			}
		})
		return err
	})
}

func (k fakeTakeover) waitForVariable(name, expected string) {
	k.Helper()
	k.waitForSource(func(state *mysqlfake.State) bool { return state.Variables[name] == expected })
}

func (k fakeTakeover) waitForStatement(pattern string) {
	k.Helper()
	clustertest.WaitUntil(k, func() error {
		if len(k.mysql.ListStatements(pattern)) == 0 {
			return fmt.Errorf("no statement matches %q", pattern)
		}
		return nil
	})
}

// addClient makes the queries that match pattern return row, which starts with a connection ID, until that connection is killed.
func (k fakeTakeover) addClient(pattern string, row ...string) {
	rows := [][]string{row}
	k.mysql.Handle(pattern, func(*mysqlfake.State, []string) string { return mysqlfake.FormatRows(rows...) })
	k.mysql.Handle("^KILL "+row[0]+"$", func(*mysqlfake.State, []string) string {
		rows = nil
		return mysqlfake.FormatRows()
	})
}

// cutOver returns once the source follows the cluster.
func (k fakeTakeover) cutOver() migration.CutoverResult {
	k.Helper()
	result := runOperation(k.takeover, admin.CutOver, migration.CutoverRequest{SourceRestartsReadOnly: true})
	k.waitForStatus(func(status migration.Status) bool { return status.ReverseStream != nil && status.ReverseStream.Running })
	return result
}

// applyReverseStream gives the source the cluster's GTIDs, but not their rows.
func (k fakeTakeover) applyReverseStream() {
	k.setVariable("gtid_executed", queryValue(k.T, k.cluster.pool, "SELECT @@global.gtid_executed"))
}

func (k fakeTakeover) restartSource() {
	k.source.stop()
	k.mysql.UseState(func(state *mysqlfake.State) { state.StartTime++ })
	k.source.restart()
}
