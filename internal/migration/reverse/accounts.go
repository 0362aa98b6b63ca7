package reverse

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// The source lacks the accounts that clients created on the cluster before the cutover, which are marked IsLocal. A statement on
// one would stop its applier, but a point-in-time recovery needs it. So the binlog has it with a marker, for which only
// the old source gets a statement without effect.

// formatLocalMarker derives the marker from a secret, so that no client's statement starts with it by accident.
func formatLocalMarker(r *state.ReverseStream) string {
	digest := sha256.Sum256([]byte(r.Password))
	return fmt.Sprintf("/* local account, not for the old source %x */ ", digest[:8])
}

// PrepareReplica returns the function, or nil, that changes each binlog event in place for the replica that logs in as user.
// It refuses an old source whose reverse stream belongs to the original of this cluster's backup.
func PrepareReplica(applied *statemachine.State, user string) (convertEvent func([]byte) error, err error) {
	if user != binlogserver.ReverseUser {
		return nil, nil
	}
	switch current, err := state.Read(applied); {
	case err != nil:
		return nil, err
	case current.Reverse == nil || current.IsFromBackup(applied.ServerUUID):
		return nil, sqlerror.New(sqlerror.BinlogReadFailed, "This cluster has no reverse stream")
	case current.SourceIsMySQL57:
		return binlog.ConvertForMySQL57, nil
	default:
		marker, replacement := formatLocalMarker(current.Reverse), recordstore.FormatDropUser(fence.ProbeUser)
		return func(event []byte) error {
			if current.Fence.ChannelControl == profile.ControlByOperator {
				if err := rejectSkippedTransaction(event, current.Reverse.Skipped); err != nil {
					return err
				}
			}
			return binlog.ReplaceStatement(event, marker, replacement)
		}, nil
	}
}

// routeAccountChange changes the transaction of a client's account statement, and reports whether the source will execute it.
func routeAccountChange(current *state.Record, applied *statemachine.State, session accounts.Session, transaction *logentry.Transaction) (reachesSource bool, err error) {
	before, err := accounts.Load(applied.Records)
	if err != nil {
		return false, err
	}
	after, err := before.ApplyTransaction(transaction)
	if err != nil {
		return false, err
	}
	// An excluded account of the source is not the cluster's account of that name.
	isLocal := func(name accounts.Name) bool {
		if account := before.Lookup(name); account != nil {
			return account.IsLocal && current.Reverse.HasExactLocalAccounts
		}
		return preflight.IsAccountExcluded(current.Exclusions, name) || after.Lookup(name) == nil && preflight.AreAllAccountsExcluded(current.Exclusions)
	}
	names, err := before.ListNames(session, transaction.Statement.SQL)
	if err != nil {
		return false, err
	}
	var added []*accounts.Account
	droppedCount := 0
	for earlier, later := range after.ScanChanges(before) {
		if earlier == nil {
			added = append(added, later)
		} else if later == nil {
			droppedCount++
		}
	}
	index := slices.IndexFunc(names, isLocal)
	if index < 0 {
		after.MarkLocal(false, added).AddToTransaction(transaction)
		return true, nil
	}
	// A local account may get any new name.
	addsAccount := len(added) > droppedCount
	if slices.ContainsFunc(names, func(name accounts.Name) bool { return !isLocal(name) && (addsAccount || before.Lookup(name) != nil) }) {
		return false, sqlerror.NewUnsupported("one statement on both %s, which the old source lacks or does not share, and another account before `transload migrate finish`", names[index])
	}
	transaction.Statement.SQL = formatLocalMarker(current.Reverse) + transaction.Statement.SQL
	return false, nil
}

// unmarkReplicatedAccounts establishes HasExactLocalAccounts, because an earlier release also marked the accounts that
// the reverse stream carried. The source must have every transaction from before this term.
func (s *Stream) unmarkReplicatedAccounts(ctx context.Context, session fence.Session) error {
	if current, err := s.store.Read(); err != nil || current.Reverse == nil || current.Reverse.HasExactLocalAccounts {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	rows, err := session.Query(ctx, "SELECT User, LOWER(Host) FROM mysql.user")
	if source.IsAccessDenied(err) {
		return nil
	} else if err != nil {
		return err
	}
	return s.store.CommitRecord(nil, func(_ state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		set, err := accounts.Load(applied.Records)
		if err != nil {
			return nil, err
		}
		var shared []*accounts.Account
		for _, row := range rows {
			if account := set.Lookup(accounts.Name{User: row[0], Host: row[1]}); account != nil {
				shared = append(shared, account)
			}
		}
		set.MarkLocal(false, shared).AddToTransaction(transaction)
		return state.LocalAccountsCorrected{}, nil
	})
}

// compareAccounts needs a source that has every transaction of the fenced cluster.
func (s *Stream) compareAccounts(ctx context.Context, session fence.Session) error {
	inCluster, err := accounts.Load(s.store.Machine.State().Records)
	if err != nil {
		return err
	}
	definitions, err := session.ReadAccounts(ctx)
	if err != nil {
		return err
	}
	onSource, _ := accounts.Import(definitions) // The cutover has refused the failures, unless they are excluded.
	for _, account := range slices.Concat(inCluster.List(), onSource.List()) {
		expected, actual := inCluster.Lookup(account.Name), onSource.Lookup(account.Name)
		isReplicated := !account.IsReserved() && !account.IsLocal && account.User != binlogserver.ReverseUser && account.User != fence.ProbeUser
		if isReplicated && (expected == nil || actual == nil || !expected.HasSameAccess(actual)) {
			return fmt.Errorf("the source has lost changes of account %s, in a restart while it did not sync its commits or because it rejected a statement; "+
				"on the cluster, run DROP USER IF EXISTS for it, and create it again if you need it", account.Name)
		}
	}
	return nil
}
