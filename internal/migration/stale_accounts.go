package migration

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
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// staleAccountsInterval separates the checks for stream.StaleAccountsRecordName.
const staleAccountsInterval = 250 * time.Millisecond

// repairStaleAccounts copies the accounts again whenever the stream has marked them as stale, until ctx ends.
func (c *leaderController) repairStaleAccounts(ctx context.Context) {
	for poll.Sleep(ctx, staleAccountsInterval) == nil {
		_ = poll.Retry(ctx, func(err error) bool { // Only the end of ctx stops the retries.
			c.logger.Warn("cannot copy the source's accounts again; retrying", "error", err)
			return ctx.Err() == nil
		}, c.recopyAccounts)
	}
}

// recopyAccounts commits the source's accounts at a position where the stream will not apply one of their changes a second time.
func (c *leaderController) recopyAccounts(ctx context.Context) error {
	before := c.machine.State()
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
	defer conn.Close()
	server, err := load.ReadServerState(ctx, conn)
	if err != nil {
		return err
	}
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	if err == nil && !executed.ContainsSet(before.SourceGTIDSet()) {
		err = fmt.Errorf("the server at %s lacks transactions that the cluster has applied", current.Source.Address)
	}
	if err == nil {
		err = c.waitForState(ctx, func(applied *statemachine.State) (bool, error) {
			return applied.SourceGTIDSet().ContainsSet(executed), nil
		})
	}
	transaction := &logentry.Transaction{Conditions: logentry.Conditions{Records: []logentry.RecordWrite{{Name: stream.StaleAccountsRecordName, Value: marker}}}}
	if err == nil {
		err = server.AddCopiedAccounts(transaction, before)
	}
	if err == nil {
		err = c.epoch.Commit(ctx, transaction)
	}
	if errors.Is(err, statemachine.ErrConditionFailed) { // The stream has applied another account statement meanwhile.
		return nil
	}
	return err
}

// checkAccountsForPromotion refuses accounts that may give access which the source has revoked.
func checkAccountsForPromotion(applied *statemachine.State) error {
	if id := applied.Record(stream.StaleAccountsRecordName); id != nil {
		return fmt.Errorf("transaction %s of the source may have changed accounts, which could not be read again; pass --accept-differences, and then check the accounts", id)
	}
	return nil
}
