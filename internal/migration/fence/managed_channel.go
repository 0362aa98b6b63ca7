package fence

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/server/binlogserver"
)

// The account on a managed source may not run replication statements. The reverse stream then uses the default channel, which
// the service's procedures or the operator control. The account that a channel logs in with shows whether it belongs to a migration.

// ProbeUser is the cluster's account for a channel that only checks that the source can reach the cluster.
const ProbeUser = "transload_probe"

// errManagedChannel satisfies source.IsAccessDenied.
var errManagedChannel = mysql.NewError(mysql.ER_SPECIFIC_ACCESS_DENIED_ERROR, "this step needs replication statements, which the account on a managed source may not run")

// ErrForeignDefaultChannel means that the only channel that a managed source offers is in use.
var ErrForeignDefaultChannel = errors.New("the source's default replication channel follows another server; remove that channel")

func isOwnUser(user string) bool { return user == binlogserver.ReverseUser || user == ProbeUser }

// RejectManaged returns an error unless the leader can run replication statements for c.
func (c Channel) RejectManaged() error {
	if c.Control.IsManaged() {
		return errManagedChannel
	}
	return nil
}

// ChannelConfiguration is the way in which a managed channel connects.
type ChannelConfiguration struct {
	// User is empty if the channel is not configured.
	Address, User    string
	IsAutoPositioned bool
}

// ReadConfiguration returns ErrForeignDefaultChannel for a channel of no migration.
func (c Channel) ReadConfiguration(ctx context.Context) (found ChannelConfiguration, err error) {
	rows, err := c.Conn.Query(ctx, "SELECT HOST, PORT, USER, AUTO_POSITION FROM performance_schema.replication_connection_configuration WHERE CHANNEL_NAME = "+catalog.QuoteString(c.Name))
	if err != nil || len(rows) == 0 {
		return found, err
	}
	if !isOwnUser(rows[0][2]) {
		return found, ErrForeignDefaultChannel
	}
	return ChannelConfiguration{Address: net.JoinHostPort(rows[0][0], rows[0][1]), User: rows[0][2], IsAutoPositioned: rows[0][3] == "1"}, nil
}

func (c Channel) readProcedures(ctx context.Context) (*profile.Procedures, error) {
	if c.Control != profile.ControlByProcedures {
		return nil, errManagedChannel
	}
	procedures, err := c.Conn.ReadProcedures(ctx)
	if procedures == nil && err == nil {
		err = errors.New("the source account no longer sees the procedures mysql.rds_*")
	}
	return procedures, err
}

// FollowByProcedures replaces the channel with one that connects to target, and starts both threads. It follows by GTID,
// unless fileName names a binlog file.
func (c Channel) FollowByProcedures(ctx context.Context, target ChannelTarget, fileName string) error {
	const usesTLS, delaySeconds, firstOffset = "1", "0", "4"
	host, port, err := net.SplitHostPort(target.Address)
	if err != nil {
		return err
	}
	procedures, err := c.readProcedures(ctx)
	if err != nil {
		return err
	}
	if err := c.removeByProcedures(ctx); err != nil {
		return err
	}
	name, arguments := procedures.FollowByGTID, []string{catalog.QuoteString(host), port, catalog.QuoteString(target.User), catalog.QuoteString(target.Password)}
	switch {
	case fileName != "":
		name, arguments = procedures.FollowByPosition, append(arguments, catalog.QuoteString(fileName), firstOffset, usesTLS)
	case procedures.HasDelay:
		arguments = append(arguments, usesTLS, delaySeconds)
	default:
		arguments = append(arguments, usesTLS)
	}
	if err := c.Conn.CallProcedure(ctx, name, arguments...); err != nil {
		return err
	}
	return c.Conn.CallProcedure(ctx, procedures.Start)
}

func (c Channel) removeByProcedures(ctx context.Context) error {
	procedures, err := c.readProcedures(ctx)
	if err != nil {
		return err
	}
	if found, err := c.ReadConfiguration(ctx); err != nil || found.User == "" {
		return err
	}
	threads, err := c.ReadState(ctx)
	if err == nil && (!threads.IsReceiverStopped || threads.IsApplying) {
		err = c.Conn.CallProcedure(ctx, procedures.Stop)
	}
	if err != nil {
		return err
	}
	return c.Conn.CallProcedure(ctx, procedures.Reset)
}

// MarkPurgedByProcedures adds set, which the source lacks, to its gtid_purged. The procedure refuses that while a channel runs, so this removes c.
func (c Channel) MarkPurgedByProcedures(ctx context.Context, set gtid.Set) error {
	procedures, err := c.readProcedures(ctx)
	if err != nil {
		return err
	} else if procedures.AddPurgedGTIDs == "" {
		return fmt.Errorf("the source has no procedure that adds %s to gtid_purged; grant SESSION_VARIABLES_ADMIN to the source account", set)
	}
	err = c.removeByProcedures(ctx)
	for origin, interval := range set.Intervals() {
		if err == nil {
			err = c.Conn.CallProcedure(ctx, procedures.AddPurgedGTIDs,
				catalog.QuoteString(gtid.FormatUUID(origin.UUID)), strconv.FormatUint(interval.First, 10), strconv.FormatUint(interval.Last, 10))
		}
	}
	return err
}

// ListOperatorStatements returns what an administrator runs so that the channel follows target. skipped are transactions that it must not execute.
func (c Channel) ListOperatorStatements(target ChannelTarget, skipped gtid.Set) (statements []string, err error) {
	if !skipped.IsEmpty() {
		statements = append(statements, "SET GLOBAL gtid_purged = "+catalog.QuoteString("+"+skipped.String()))
	}
	options, err := c.listSourceOptions(target, c.ListCreationOptions())
	clause := " FOR CHANNEL " + catalog.QuoteString(c.Name)
	return append(statements, c.formatOptionChange(options)+clause, "START "+c.Conn.Profile().Replication.Replica+clause), err
}
