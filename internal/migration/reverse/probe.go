package reverse

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const reverseTLSHint = "copy the certificate of the nodes' CA to the source's machine and pass its path there with --reverse-tls-ca, " +
	"or accept an unverified cluster with --reverse-tls-skip-verify"

// SelectAuthority returns the path, on the source's machine, of the CA certificate with which the source
// verifies the nodes. It is "" for no verification.
func SelectAuthority(ctx context.Context, conn *source.Conn, nodeAddress, requestedPath string, skipsVerification bool) (string, error) {
	if requestedPath != "" || skipsVerification || sqlclient.IsLoopback(nodeAddress) {
		return requestedPath, nil
	}
	path, err := conn.ReadVariable(ctx, "ssl_ca")
	if err == nil && path == "" {
		return "", errors.New("the source has no ssl_ca with which to verify the cluster; " + reverseTLSHint)
	}
	return path, err
}

// applierRequirements are the source's global variables that a replication applier obeys and that neither the binlog
// nor the channel overrides. With another value, the source would refuse or alter what the cluster has accepted.
// Each value is MySQL's default, and can be set without a restart.
var applierRequirements = []struct{ variable, operator, value, consequence string }{
	{"replica_max_allowed_packet", ">=", "1073741824", "refuse large rows"},
	{"max_binlog_cache_size", ">=", "18446744073709547520", "refuse large transactions"},
	{"max_binlog_stmt_cache_size", ">=", "1073741824", "refuse long statements"},
	{"innodb_default_row_format", "=", "'dynamic'", "refuse long index keys"},
	{"default_storage_engine", "=", "'InnoDB'", "create tables without transactions and foreign keys"},
	{"replica_exec_mode", "=", "'STRICT'", "skip the changes that fail"},
}

func checkApplierSettings(ctx context.Context, conn *source.Conn) error {
	var violations []error
	for _, required := range applierRequirements {
		required.variable = strings.Replace(required.variable, "replica_", conn.Profile().ReplicaVariablePrefix, 1)
		row, err := conn.QueryRow(ctx, fmt.Sprintf("SELECT @@global.%s, @@global.%[1]s %s %s", required.variable, required.operator, required.value), 2)
		switch {
		case source.GetErrorNumber(err) == sqlerror.UnknownVariable: // The replica_ names exist from MySQL 8.0.26.
		case err != nil:
			return err
		case row[1] != "1":
			violations = append(violations, fmt.Errorf("with %s=%s it would %s; %s", required.variable, row[0], required.consequence,
				"run "+conn.Profile().FormatSettingHint(required.variable+" = "+required.value+" on it")))
		}
	}
	if conn.Profile().NeedsLegacyReverseStream {
		finding, err := preflight.CheckMySQL57Replication(ctx, conn)
		if finding != nil {
			err = errors.New(finding.Problem)
		}
		return errors.Join(append(violations, err)...)
	}
	row, err := conn.QueryRow(ctx, "SELECT @@global.default_table_encryption AND NOT EXISTS (SELECT 1 FROM performance_schema.keyring_keys)", 1)
	if err == nil && row[0] == "1" {
		err = errors.New("with default_table_encryption=ON and no key in a keyring it would refuse the tables of new databases; " +
			"run SET PERSIST default_table_encryption = OFF on it")
	}
	return errors.Join(append(violations, err)...)
}

// Probe has the source really connect to this node as a replica. The probe asks for a
// binlog file that does not exist, so it can never receive a transaction, even if it is left behind.
func (s *Stream) Probe(ctx context.Context, current state.Record, authorityPath string) (err error) {
	// Concurrent requests would end each other's session.
	if err := s.probeLock.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer s.probeLock.Release(1)
	session, err := fence.OpenSession(ctx, s.store, current)
	if err != nil {
		return err
	}
	defer session.Close()
	conn := session.Conn
	if err := RejectClusterOnlyTables(s.store.Machine.State()); err != nil {
		return err
	}
	if err := checkApplierSettings(ctx, conn); err != nil {
		return err
	}
	password, probe := GeneratePassword(), fence.Channel{Conn: conn, Name: fence.ProbeChannel}
	if err := s.store.CommitAccountChange(listCreateUserStatements(ProbeUser, password, conn.Profile())...); err != nil {
		return err
	}
	defer func() {
		if cleanupError := errors.Join(s.store.CommitAccountChange(recordstore.FormatDropUser(ProbeUser)), probe.Remove(ctx)); err == nil {
			err = cleanupError
		}
		if source.IsAccessDenied(err) {
			err = fmt.Errorf("%w; the source account needs REPLICATION_SLAVE_ADMIN and RELOAD", err)
		}
	}()
	// An earlier migration may have left a stopped channel, and with it a relay log.
	if err := errors.Join(probe.Remove(ctx), fence.Channel{Conn: conn, Name: fence.ReverseChannel}.Remove(ctx)); err != nil {
		return err
	}
	target := fence.ChannelTarget{Address: s.config.SQLAddress, User: ProbeUser, Password: password, AuthorityPath: authorityPath}
	if err := probe.ChangeSource(ctx, target, "SOURCE_LOG_FILE = 'absent.000001'", "SOURCE_LOG_POS = 4"); err != nil {
		return err
	}
	// MySQL 5.7 shows its filters only while a channel exists.
	if rules, err := listSkipRules(ctx, conn, false, false); err != nil {
		return err
	} else if rules != "" {
		return fmt.Errorf("with %s it would skip some of the cluster's writes", rules)
	}
	if err := probe.Start(ctx, fence.Receiver); err != nil {
		return err
	}
	for deadline := time.Now().Add(fence.StepTimeout); ; {
		threads, err := probe.ReadState(ctx)
		switch {
		case err != nil || threads.IsRejected():
			return err
		case threads.ReceiverErrorNumber == errorTLSConnection && conn.Profile().LacksModernTLS:
			return fmt.Errorf("its TLS connection failed (%s); the cluster needs TLS 1.2, which most builds before MySQL 5.7.28 lack", threads.ReceiverError)
		case threads.ReceiverErrorNumber == errorTLSConnection && authorityPath != "":
			return fmt.Errorf("it cannot verify the cluster with %s (%s); %s", authorityPath, threads.ReceiverError, reverseTLSHint)
		case threads.ReceiverError != "":
			return errors.New(threads.ReceiverError)
		case time.Now().After(deadline):
			return fmt.Errorf("it did not reach %s within %s", s.config.SQLAddress, fence.StepTimeout)
		}
		if err := poll.Sleep(ctx, poll.MinimumRetryDelay); err != nil {
			return err
		}
	}
}

// RejectClusterOnlyTables refuses tables that were created on the cluster during the migration: the
// source would apply later writes to them to a table of its own, or stop.
func RejectClusterOnlyTables(applied *statemachine.State) error {
	for _, table := range applied.Catalog.AllTables() {
		if applied.AccessPolicy.GetMode(table.Database) == logentry.AccessOpen {
			return fmt.Errorf("table %s was created on the cluster, outside the migrated databases", table.QualifiedName())
		}
	}
	return nil
}
