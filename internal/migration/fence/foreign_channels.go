package fence

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
)

// A source that is a replica has a primary, which the fence does not reach and which gets none of the source's own writes.

// configuredChannel is a replication channel of the source.
type configuredChannel struct {
	name, primaryAddress string
	isApplying           bool
	// isReverse means that a migration has created the channel.
	isReverse bool
	// unappliedGTIDs are in the relay log, which RESET REPLICA deletes.
	unappliedGTIDs string
}

// listChannels omits the channels of a probe, which receive nothing.
func listChannels(ctx context.Context, conn *source.Conn) (channels []configuredChannel, err error) {
	rows, err := conn.Query(ctx, "SELECT CHANNEL_NAME, CONCAT(c.HOST, ':', c.PORT), a.SERVICE_STATE, GTID_SUBTRACT(r.RECEIVED_TRANSACTION_SET, @@global.gtid_executed), c.USER "+
		"FROM performance_schema.replication_applier_status a LEFT JOIN performance_schema.replication_connection_configuration c USING (CHANNEL_NAME) "+
		"LEFT JOIN performance_schema.replication_connection_status r USING (CHANNEL_NAME) WHERE CHANNEL_NAME <> "+catalog.QuoteString(ProbeChannel))
	if source.IsAccessDenied(err) {
		return nil, fmt.Errorf("%w; grant SELECT ON performance_schema.* to the source account", err)
	}
	for _, row := range rows {
		if row[4] != ProbeUser {
			channels = append(channels, configuredChannel{
				name: row[0], primaryAddress: row[1], isApplying: row[2] == "ON", unappliedGTIDs: row[3], isReverse: row[0] == ReverseChannel || row[0] == "" && isOwnUser(row[4]),
			})
		}
	}
	return channels, err
}

// formatRemedy returns the ways to end the source's role as a replica that lose no write of its primary.
func (c configuredChannel) formatRemedy(syntax profile.ReplicationSyntax) string {
	removal := fmt.Sprintf("run STOP %s and RESET %[1]s ALL FOR CHANNEL %s on the source", syntax.Replica, catalog.QuoteString(c.name))
	if c.isReverse {
		return "Unless another cluster still needs it, " + removal
	}
	remedy := fmt.Sprintf("Migrate from its primary %s, with `transload migrate resume --source URL`. Or stop all writes on the primary for good, "+
		"wait until the source has applied the primary's gtid_executed, and only then %s", c.primaryAddress, removal)
	if c.unappliedGTIDs != "" {
		remedy += fmt.Sprintf(". Now that would delete these transactions, which the source has received and not applied: %.200s", c.unappliedGTIDs)
	}
	return remedy
}

// rejectReplicationChannels also refuses a stopped channel, which MySQL starts at its next restart, unless the fence is the operator's
// and the channel has applied all that it has received.
func rejectReplicationChannels(ctx context.Context, conn *source.Conn, isFenceExternal bool) error {
	if conn.Profile().HasGTIDDomains {
		return rejectMariaDBPrimaries(ctx, conn)
	}
	channels, err := listChannels(ctx, conn)
	for _, channel := range channels {
		if channel.isApplying || !channel.isReverse && (!isFenceExternal || channel.unappliedGTIDs != "") {
			return fmt.Errorf("the source has replication channel %q, whose writes bypass super_read_only, and which a restart would start. %s",
				channel.name, channel.formatRemedy(conn.Profile().Replication))
		}
	}
	return err
}

// RejectReplica returns an error if the server has a primary, which would lack the writes that it executes.
func RejectReplica(ctx context.Context, conn *source.Conn) error {
	if !conn.Profile().HasReplication {
		return nil
	}
	channels, err := listChannels(ctx, conn)
	for _, channel := range channels {
		// The members of a group get each other's writes.
		if !channel.isReverse && !strings.HasPrefix(channel.name, "group_replication_") {
			return fmt.Errorf("the source is a replica, and its primary would lack the proxied writes. %s", channel.formatRemedy(conn.Profile().Replication))
		}
	}
	return err
}

// stopForeignChannels stops the appliers other than that of the reverse stream.
func (s Session) stopForeignChannels(ctx context.Context) error {
	if s.Profile().NeedsReplay {
		return s.Execute(ctx, "STOP ALL SLAVES")
	}
	channels, err := listChannels(ctx, s.Conn)
	for _, channel := range channels {
		if channel.isApplying && !channel.isReverse {
			err = errors.Join(err, Channel{Conn: s.Conn, Name: channel.name}.Stop(ctx, AllThreads))
		}
	}
	return err
}
