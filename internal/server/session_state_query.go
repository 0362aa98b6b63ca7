package server

import (
	"context"
	"strconv"

	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/engine"
)

const pinReasonSessionLocks = "a named lock, a table lock or a temporary table"

func (s *session) getPinReason() string {
	if s.engine.HoldsLocks() || s.holdsRemoteLocks != nil && s.holdsRemoteLocks() {
		return pinReasonSessionLocks
	}
	return ""
}

func (s *session) describeState() proxy.SessionState {
	description := s.engine.DescribeState()
	return proxy.SessionState{
		UserVariables: description.UserVariables, SystemVariables: description.SystemVariables, NamedStatements: description.NamedStatements,
		NamedSettings: description.NamedSettings, HasNextTransaction: description.HasNextTransaction, Obstacle: s.getPinReason(),
	}
}

// showSessionState executes proxy.SessionStateQuery. It needs no privilege, because a session sees only itself.
func (s *session) showSessionState(_ context.Context, writer engine.ResultWriter) error {
	encoded, err := s.describeState().Encode()
	if err != nil {
		return err
	}
	return writeTable(writer, []column{{name: "state", valueType: wire.TypeBlob}}, []string{string(encoded)})
}

// showProxiedSessions executes proxy.ProxiedSessionsQuery. As in the process list, other users' sessions need PROCESS.
func (s *session) showProxiedSessions(_ context.Context, writer engine.ResultWriter) error {
	seesAllUsers := s.checkGlobalPrivilege(accounts.Process) == nil
	var rows [][]string
	for _, p := range s.server.processes.list() {
		if p.proxyNode != "" && (seesAllUsers || p.Account.User == s.process.Account.User) {
			rows = append(rows, []string{strconv.FormatUint(uint64(p.ConnectionID), 10), p.User, p.Host, p.proxyNode, ""})
		}
	}
	return writeTable(writer, []column{newTextColumn("id"), newTextColumn("user"), newTextColumn("host"), newTextColumn("node"), newTextColumn("library")}, rows...)
}

// showNamedLocks executes TRANSLOAD NAMED LOCKS, with which a cutover finds the sessions to end on a Transload source.
func (s *session) showNamedLocks(ctx context.Context, writer engine.ResultWriter) error {
	if err := s.checkGlobalPrivilege(accounts.Process); err != nil {
		return err
	}
	requests, err := s.server.listNamedLocks(ctx)
	if err != nil {
		return err
	}
	var rows [][]string
	for _, request := range requests {
		rows = append(rows, []string{strconv.FormatUint(request.SessionID, 10), request.Name})
	}
	return writeTable(writer, []column{newTextColumn("id"), newTextColumn("name")}, rows...)
}
