package server

import (
	"testing"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func TestRejectionAfterAnImplicitCommitIsNotReportedAsNotApplied(t *testing.T) {
	server := startServer(t, Config{CheckAccountChange: func(*statemachine.State, accounts.Session, *logentry.Transaction) error {
		return sqlerror.New(sqlerror.OptionPrevents, "rejected by the test")
	}})
	root := connect(t, server.root, "CREATE DATABASE d", "CREATE TABLE d.t (id INT)",
		"CREATE PROCEDURE d.p() BEGIN INSERT INTO t VALUES (2); SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1290; END")
	requireOutcome(t, sqlerror.OptionPrevents, root, "CREATE USER u")
	requireOutcome(t, sqlerror.OptionPrevents, root, "CALL d.p()")
	requireOutcome(t, sqlerror.ErrorDuringCommit, connect(t, server.root, "BEGIN", "INSERT INTO d.t VALUES (1)"), "CREATE USER u")
}
