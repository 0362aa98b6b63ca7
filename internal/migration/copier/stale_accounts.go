package copier

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// staleAccountsInterval separates the checks for stream.StaleAccountsRecordName.
	staleAccountsInterval = 250 * time.Millisecond
	// sourceAccountsInterval separates the reads of the source's accounts. It grows to sourceAccountsIdleFactor times a read's duration.
	sourceAccountsInterval   = 10 * time.Second
	sourceAccountsIdleFactor = 100
)

// monitorSourceAccounts finds the changes of accounts of which the binlog has no sign: statements with sql_log_bin = 0, and direct edits
// that FLUSH LOCAL PRIVILEGES or a restart has put into effect.
func (c *Copier) monitorSourceAccounts(ctx context.Context) {
	for delay := sourceAccountsInterval; poll.Sleep(ctx, delay) == nil; {
		var conn *source.Conn
		select {
		case conn = <-c.config.ProbeConnections:
		case <-ctx.Done():
			return
		}
		// A cutover copies the accounts itself, and a Transload source logs every change.
		current, readErr := state.Read(c.store.Machine.State())
		if readErr != nil || current.Attempt != nil || !conn.Profile().HasServerOptions {
			conn.Close()
			continue
		}
		startTime, before := time.Now(), c.store.Machine.State()
		server, executed, readErr := readSourceAccounts(ctx, conn, current, before)
		if readErr == nil {
			delay = max(sourceAccountsInterval, sourceAccountsIdleFactor*time.Since(startTime))
			readErr = c.markUnloggedAccountChange(ctx, server, executed, before)
		}
		if readErr != nil {
			c.store.Logger.Debug("cannot compare the source's accounts", "error", readErr)
		}
	}
}

// markUnloggedAccountChange marks the accounts as stale if server has a change since the last read that the stream has not applied with executed.
func (c *Copier) markUnloggedAccountChange(ctx context.Context, server *load.ServerState, executed gtid.Set, beforeRead *statemachine.State) error {
	if err := c.waitForSourceGTIDSet(ctx, executed); err != nil {
		return err
	}
	applied := c.store.Machine.State()
	records, err := server.ListAccountChangeRecords(beforeRead, applied)
	if err != nil || len(records) == 0 {
		return err
	}
	// A later statement of the stream has invalidated a digest, which must stay so.
	unchanged := logentry.RecordWrite{Name: accounts.RecordName, Value: applied.Record(accounts.RecordName)}
	return c.store.Epoch.Commit(ctx, &logentry.Transaction{Records: records, Conditions: logentry.Conditions{Records: []logentry.RecordWrite{unchanged}}})
}

// readSourceAccounts also returns a GTID set that includes each logged change of the accounts that it has read. It closes conn.
func readSourceAccounts(ctx context.Context, conn *source.Conn, current state.Record, applied *statemachine.State) (server *load.ServerState, executed gtid.Set, err error) {
	defer conn.Close()
	if server, err = load.ReadServerState(ctx, conn); err != nil {
		return nil, executed, err
	}
	executed, err = conn.ReadExecutedGTIDSet(ctx)
	if err == nil && !executed.ContainsSet(applied.SourceGTIDSet()) {
		err = fmt.Errorf("the server at %s lacks transactions that the cluster has applied", current.Source.Address)
	}
	return server, executed, err
}

func (c *Copier) waitForSourceGTIDSet(ctx context.Context, executed gtid.Set) error {
	return c.store.WaitForState(ctx, func(applied *statemachine.State) (bool, error) {
		return applied.SourceGTIDSet().ContainsSet(executed), nil
	})
}

// repairStaleAccounts copies the accounts again whenever the stream has marked them as stale, until ctx ends.
func (c *Copier) repairStaleAccounts(ctx context.Context) {
	defer poll.StartGoroutine(ctx, c.monitorSourceAccounts)()
	for poll.Sleep(ctx, staleAccountsInterval) == nil {
		_ = poll.Retry(ctx, func(err error) bool { // Only the end of ctx stops the retries.
			c.store.Logger.Warn("cannot copy the source's accounts again; retrying", "error", err)
			return ctx.Err() == nil
		}, c.recopyAccounts)
	}
}

// recopyAccounts commits the source's accounts at a position where the stream will not apply one of their changes a second time.
func (c *Copier) recopyAccounts(ctx context.Context) error {
	before := c.store.Machine.State()
	marker := before.Record(stream.StaleAccountsRecordName)
	if marker == nil {
		return nil
	}
	current, err := state.Read(before)
	if err != nil || current.Attempt != nil { // A cutover copies the accounts itself.
		return err
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return err
	}
	server, executed, err := readSourceAccounts(ctx, conn, current, before)
	if err == nil {
		err = c.waitForSourceGTIDSet(ctx, executed)
	}
	transaction := &logentry.Transaction{Conditions: logentry.Conditions{Records: []logentry.RecordWrite{{Name: stream.StaleAccountsRecordName, Value: marker}}}}
	if err == nil {
		err = server.AddCopiedAccounts(transaction, before)
	}
	if err == nil {
		err = c.store.Epoch.Commit(ctx, transaction)
	}
	if errors.Is(err, statemachine.ErrConditionFailed) { // The stream has applied another account statement meanwhile.
		return nil
	}
	return err
}
