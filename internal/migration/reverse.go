package migration

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	reverseChannel = "transload"
	// probeChannel and probeUser exist only while a cutover checks that the source can reach the cluster. executeUnderFence uses that channel too.
	probeChannel = "transload_probe"
	reverseUser  = binlogserver.ReverseUser
	probeUser    = "transload_probe"

	firstVersionWithOpenSSL        = 50728
	firstVersionWithSourceKeywords = 80023

	reverseStatusInterval = 500 * time.Millisecond
	// reverseStepTimeout bounds a connection attempt of the channel, and one reading of its status.
	reverseStepTimeout = 10 * time.Second
)

// MySQL error numbers.
const (
	errorSourceRejectedIO        = "13114"
	errorSourceRejectedIOMySQL57 = "1236"
	errorTLSConnection           = "2026"
)

// generatePassword stays within the 32 characters that a replication password may have.
func generatePassword() string { return rand.Text() }

// listCreateUserStatements returns the statements that create an account for a replica.
func listCreateUserStatements(user, password string, dialect source.Dialect) []string {
	var pluginClause string
	if dialect == source.MySQL57 {
		pluginClause = " WITH " + accounts.NativePlugin
	}
	return []string{
		fmt.Sprintf("CREATE USER %s IDENTIFIED%s BY %s", catalog.QuoteString(user), pluginClause, catalog.QuoteString(password)),
		"GRANT REPLICATION SLAVE ON *.* TO " + catalog.QuoteString(user),
	}
}

func formatDropUser(user string) string { return "DROP USER IF EXISTS " + catalog.QuoteString(user) }

// changeAccounts adds the effect of statements to transaction. They do not reach the binlog.
func changeAccounts(transaction *logentry.Transaction, applied *statemachine.State, statements ...string) error {
	previous := applied.Record(accounts.RecordName)
	set, err := accounts.Decode(previous)
	if err != nil {
		return err
	}
	for _, statement := range statements {
		if set, err = set.ApplyReplicated(accounts.Session{}, statement); err != nil {
			return err
		}
	}
	return set.AddToTransaction(transaction, previous)
}

func (c *leaderController) commitAccountChange(statements ...string) error {
	return retry(c.ctx, stream.IsTransient, func(ctx context.Context) error {
		var transaction logentry.Transaction
		if err := changeAccounts(&transaction, c.epoch.State(), statements...); err != nil {
			return err
		}
		return c.epoch.Commit(ctx, &transaction)
	})
}

// checkReverseStream has the source really connect to this node as a replica. The probe asks for a
// binlog file that does not exist, so it can never receive a transaction, even if it is left behind.
func (c *leaderController) checkReverseStream(ctx context.Context, current state.Record, authorityPath string) (err error) {
	// Concurrent requests would end each other's session.
	if err := c.probeLock.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer c.probeLock.Release(1)
	session, err := c.openControlSession(ctx, current)
	if err != nil {
		return err
	}
	defer session.Close()
	conn := session.Conn
	if err := rejectClusterOnlyTables(c.machine.State()); err != nil {
		return err
	}
	if err := checkApplierSettings(ctx, conn); err != nil {
		return err
	}
	password, probe := generatePassword(), channel{conn, probeChannel}
	if err := c.commitAccountChange(listCreateUserStatements(probeUser, password, conn.Dialect())...); err != nil {
		return err
	}
	defer func() {
		if cleanupError := errors.Join(c.commitAccountChange(formatDropUser(probeUser)), probe.remove(ctx)); err == nil {
			err = cleanupError
		}
		if source.IsAccessDenied(err) {
			err = fmt.Errorf("%w; the source account needs REPLICATION_SLAVE_ADMIN and RELOAD", err)
		}
	}()
	// An earlier migration may have left a stopped channel, and with it a relay log.
	if err := errors.Join(probe.remove(ctx), channel{conn, reverseChannel}.remove(ctx)); err != nil {
		return err
	}
	target := channelTarget{address: c.manager.config.SQLAddress, user: probeUser, password: password, authorityPath: authorityPath}
	if err := probe.changeSource(ctx, target, "SOURCE_LOG_FILE = 'absent.000001', SOURCE_LOG_POS = 4"); err != nil {
		return err
	}
	// MySQL 5.7 shows its filters only while a channel exists.
	if rules, err := listSkipRules(ctx, conn, false); err != nil {
		return err
	} else if rules != "" {
		return fmt.Errorf("with %s it would skip some of the cluster's writes", rules)
	}
	if err := probe.execute(ctx, "START REPLICA IO_THREAD"); err != nil {
		return err
	}
	for deadline := time.Now().Add(reverseStepTimeout); ; {
		threads, err := probe.readState(ctx)
		switch {
		case err != nil || threads.isRejected():
			return err
		case threads.receiverErrorNumber == errorTLSConnection && conn.VersionNumber() < firstVersionWithOpenSSL:
			return fmt.Errorf("its TLS connection failed (%s); the cluster needs TLS 1.2, which most builds before MySQL 5.7.28 lack", threads.receiverError)
		case threads.receiverErrorNumber == errorTLSConnection && authorityPath != "":
			return fmt.Errorf("it cannot verify the cluster with %s (%s); %s", authorityPath, threads.receiverError, reverseTLSHint)
		case threads.receiverError != "":
			return errors.New(threads.receiverError)
		case time.Now().After(deadline):
			return fmt.Errorf("it did not reach %s within %s", c.manager.config.SQLAddress, reverseStepTimeout)
		}
		if err := poll.Sleep(ctx, minimumRetryDelay); err != nil {
			return err
		}
	}
}

// listSkipRules returns the settings that make the reverse stream record GTIDs without their changes, or "".
func listSkipRules(ctx context.Context, conn *source.Conn, isResyncing bool) (string, error) {
	rules, err := preflight.ListSkipRules(ctx, conn, "CHANNEL_NAME = "+catalog.QuoteString(reverseChannel))
	rules = slices.DeleteFunc(rules, func(rule string) bool { return isResyncing && strings.HasSuffix(rule, "_exec_mode=IDEMPOTENT") })
	return strings.Join(rules, ", "), err
}

// detectSkippedWrites returns why the source may lack writes whose GTIDs it has, or "". The finding is
// recorded, because removing the rule does not bring the writes back.
func (c *leaderController) detectSkippedWrites(ctx context.Context, session controlSession) (cause string, err error) {
	latest, err := state.Read(c.machine.State())
	if err != nil {
		return "", err
	}
	rules, err := listSkipRules(ctx, session.Conn, latest.NeedsResync())
	if err == nil && rules != "" {
		err = c.commitEvent(nil, state.SkipRulesDetected{Rules: rules})
	}
	if err == nil {
		latest, err = state.Read(c.machine.State())
	}
	if err != nil || latest.Reverse == nil {
		return "", cmp.Or(err, state.ErrSuperseded)
	}
	return latest.Reverse.Failure, nil
}

// rejectClusterOnlyTables refuses tables that were created on the cluster during the migration: the
// source would apply later writes to them to a table of its own, or stop.
func rejectClusterOnlyTables(applied *statemachine.State) error {
	for _, table := range applied.Catalog.AllTables() {
		if applied.AccessPolicy.GetMode(table.Database) == logentry.AccessOpen {
			return fmt.Errorf("table %s was created on the cluster, outside the migrated databases", table.QualifiedName())
		}
	}
	return nil
}

// startReverseStream points the source at the node of selectReverseSource. Each leader does so, which moves the channel
// away from a node that has failed.
func (c *leaderController) startReverseStream(ctx context.Context, session controlSession, current state.Record) error {
	if err := c.detectUnsyncedCommits(ctx, session, current); err != nil {
		return err
	}
	reverse, stream := current.Reverse, channel{session.Conn, reverseChannel}
	threads, err := c.readReverseChannel(ctx, stream)
	if err != nil {
		return err
	}
	var options []string
	if threads.isConfigured {
		// Stopping the applier too would wait a minute for the rest of a transaction that the failed node sent in part.
		err = errors.Join(stream.execute(ctx, "STOP REPLICA IO_THREAD"), stream.disablePrimaryKeyCheck(ctx))
	} else {
		if options = []string{"SOURCE_AUTO_POSITION = 1"}; session.Dialect() != source.MySQL57 {
			options = append(options, noPrimaryKeyCheck)
		}
		err = stream.remove(ctx)
	}
	if err != nil {
		return err
	}
	restrictions, err := readSourceRestrictions(ctx, session.Conn, current.Selection)
	if err != nil {
		return err
	}
	logsUpdates, err := session.ReadVariable(ctx, "log_slave_updates") // MySQL has log_replica_updates only from 8.0.26.
	if err != nil {
		return err
	}
	err = c.commitRecord(&current, func(_ state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		return state.ReverseStreamConfigured{Restrictions: restrictions, IsUnlogged: logsUpdates != "1"},
			changeAccounts(transaction, applied, listCreateUserStatements(reverseUser, reverse.Password, session.Dialect())...)
	})
	if err != nil {
		return err
	}
	executed, err := session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	if missing := reverse.Skipped.Subtract(executed); !missing.IsEmpty() {
		if err := session.markExecuted(ctx, missing); err != nil {
			return err
		}
	}
	target := channelTarget{
		address: c.selectReverseSource(executed.Union(reverse.Skipped)), user: reverseUser, password: reverse.Password, authorityPath: current.ReverseAuthorityPath,
	}
	if err := stream.changeSource(ctx, target, options...); err != nil {
		return err
	}
	if _, err := c.readReverseChannel(ctx, stream); err != nil {
		return err
	}
	if err := stream.execute(ctx, "START REPLICA"); err != nil {
		return err
	}
	if err := c.clearUntilCondition(ctx, stream); err != nil {
		return err
	}
	for {
		threads, err := stream.readState(ctx)
		if err != nil || threads.getError() == nil {
			return err
		}
		if threads.applierError != "" || poll.Sleep(ctx, minimumRetryDelay) != nil {
			return threads.getError()
		}
	}
}

func (c *leaderController) measureReverseStream(ctx context.Context, session controlSession) (*ReverseStreamStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, reverseStepTimeout)
	defer cancel()
	required := c.machine.State().ExecutedGTIDSet()
	executed, err := session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return nil, err
	}
	threads, err := c.readReverseChannel(ctx, channel{session.Conn, reverseChannel})
	if err != nil {
		return nil, err
	}
	skipCause, err := c.detectSkippedWrites(ctx, session)
	if err != nil {
		return nil, err
	}
	current, err := state.Read(c.machine.State())
	if err != nil {
		return nil, err
	}
	status := &ReverseStreamStatus{LagTransactions: required.Subtract(executed).Count(), IsRelaxed: current.IsSourceRelaxed(), Error: skipCause}
	if err := threads.getError(); err != nil && skipCause == "" {
		status.Error = err.Error()
	}
	status.Running = status.Error == ""
	c.reverseStatus.Store(status)
	return status, nil
}
