package reverse

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const reverseTLSHint = "copy the certificate of the nodes' CA to the source's machine and pass its path there with --reverse-tls-ca, " +
	"or accept an unverified cluster with --reverse-tls-skip-verify"

// SelectControl returns the control of the reverse stream for a cutover with an external fence.
func (s *Stream) SelectControl(ctx context.Context, conn *source.Conn, requestedAuthorityPath string, skipsVerification bool) (profile.ChannelControl, error) {
	control, err := preflight.SelectChannelControl(ctx, conn)
	switch {
	case err != nil || !control.IsManaged():
		return control, err
	case conn.Profile().NeedsLegacyReverseStream || conn.Profile().NeedsReplay:
		return profile.ControlByStatements, nil // The probe reports the missing privileges.
	case !s.store.Epoch.SupportsFeature(logentry.FeatureManagedReverseStream):
		return control, errors.New("a reverse stream to a managed source needs this release on every member; upgrade them, or give up rollback with --no-reverse-stream")
	case control == profile.ControlByProcedures && (requestedAuthorityPath != "" || !skipsVerification && !sqlclient.IsLoopback(s.config.SQLAddress)):
		return control, errors.New("the procedures mysql.rds_* encrypt the reverse stream, but cannot verify the cluster; accept that with --reverse-tls-skip-verify")
	}
	return control, nil
}

// SelectAuthority returns the path, on the source's machine, of the CA certificate with which the source
// verifies the nodes. It is "" for no verification.
func SelectAuthority(ctx context.Context, conn *source.Conn, nodeAddress, requestedPath string, skipsVerification bool) (string, error) {
	if requestedPath != "" || skipsVerification || sqlclient.IsLoopback(nodeAddress) || conn.Profile().NeedsReplay {
		return requestedPath, nil
	}
	path, err := conn.ReadVariable(ctx, "ssl_ca")
	if err == nil && path == "" {
		return "", errors.New("the source has no ssl_ca with which to verify the cluster; " + reverseTLSHint)
	}
	return path, err
}

// Probe has the source really connect to this node as a replica. The probe asks for a
// binlog file that does not exist, so it can never receive a transaction, even if it is left behind.
func (s *Stream) Probe(ctx context.Context, current state.Record, authorityPath string, control profile.ChannelControl) (err error) {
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
	if err := preflight.ValidateApplierSettings(ctx, conn, control); err != nil {
		return err
	}
	password, probe := GeneratePassword(), fence.Channel{Conn: conn, Name: fence.ProbeChannel}
	if control.IsManaged() {
		probe = fence.NewReverseChannel(conn, state.Fence{ChannelControl: control})
		if _, err := probe.ReadConfiguration(ctx); err != nil {
			return err
		}
	}
	if control == profile.ControlByOperator || probe.IsReplayed() { // The leader cannot, or need not, make the source connect.
		return rejectSkipRules(ctx, probe)
	}
	if err := s.store.CommitAccountChange(listCreateUserStatements(fence.ProbeUser, password, conn.Profile())...); err != nil {
		return err
	}
	defer func() {
		if cleanupError := errors.Join(s.store.CommitAccountChange(recordstore.FormatDropUser(fence.ProbeUser)), probe.Remove(ctx)); err == nil {
			err = cleanupError
		}
		if source.IsAccessDenied(err) {
			err = fmt.Errorf("%w; the source account needs REPLICATION_SLAVE_ADMIN and RELOAD, or a cutover with --external-fence", err)
		}
	}()
	if err := startProbe(ctx, probe, fence.ChannelTarget{Address: s.config.SQLAddress, User: fence.ProbeUser, Password: password, AuthorityPath: authorityPath}); err != nil {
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

func startProbe(ctx context.Context, probe fence.Channel, target fence.ChannelTarget) error {
	const absentFileName = "absent.000001"
	if probe.Control.IsManaged() {
		if err := rejectSkipRules(ctx, probe); err != nil {
			return err
		}
		return probe.FollowByProcedures(ctx, target, absentFileName)
	}
	// An earlier migration may have left a stopped channel, and with it a relay log.
	if err := errors.Join(probe.Remove(ctx), fence.Channel{Conn: probe.Conn, Name: fence.ReverseChannel}.Remove(ctx)); err != nil {
		return err
	}
	if err := probe.ChangeSource(ctx, target, "SOURCE_LOG_FILE = '"+absentFileName+"'", "SOURCE_LOG_POS = 4"); err != nil {
		return err
	}
	// MySQL 5.7 shows its filters only while a channel exists.
	if err := rejectSkipRules(ctx, fence.Channel{Conn: probe.Conn, Name: fence.ReverseChannel}); err != nil {
		return err
	}
	return probe.Start(ctx, fence.Receiver)
}

func rejectSkipRules(ctx context.Context, channel fence.Channel) error {
	rules, err := listSkipRules(ctx, channel, false, false)
	if err == nil && rules != "" {
		return fmt.Errorf("with %s it would skip some of the cluster's writes", rules)
	}
	return err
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
