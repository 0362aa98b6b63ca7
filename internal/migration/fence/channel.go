package fence

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// Channel is a replication channel on the source.
type Channel struct {
	Conn *source.Conn
	Name string
}

// Execute runs statement, which is in the syntax of MySQL 8, for this channel.
func (c Channel) Execute(ctx context.Context, statement string) error {
	return c.Conn.Execute(ctx, c.Conn.Dialect().Translate(statement)+" FOR CHANNEL "+catalog.QuoteString(c.Name))
}

// Remove succeeds if the channel does not exist.
func (c Channel) Remove(ctx context.Context) error {
	if err := IgnoreMissingChannel(c.Execute(ctx, "STOP REPLICA")); err != nil {
		return err
	}
	return IgnoreMissingChannel(c.Execute(ctx, "RESET REPLICA ALL"))
}

// IgnoreMissingChannel returns nil if err says that a channel does not exist.
func IgnoreMissingChannel(err error) error {
	if source.GetErrorNumber(err) == sqlerror.ReplicaChannelDoesNotExist {
		return nil
	}
	return err
}

// NoPrimaryKeyCheck overrides the source's sql_require_primary_key, which would refuse tables that the cluster has created.
const NoPrimaryKeyCheck = "REQUIRE_TABLE_PRIMARY_KEY_CHECK = OFF"

// DisablePrimaryKeyCheck adds NoPrimaryKeyCheck to a channel that lacks it, which stops the applier.
func (c Channel) DisablePrimaryKeyCheck(ctx context.Context) error {
	if c.Conn.Dialect() == source.MySQL57 {
		return nil
	}
	row, err := c.Conn.QueryRow(ctx, "SELECT REQUIRE_TABLE_PRIMARY_KEY_CHECK FROM performance_schema.replication_applier_configuration "+
		"WHERE CHANNEL_NAME = "+catalog.QuoteString(c.Name), 1)
	if err != nil || row[0] == "OFF" {
		return err
	}
	if err := c.Execute(ctx, "STOP REPLICA"); err != nil {
		return err
	}
	return c.Execute(ctx, "CHANGE REPLICATION SOURCE TO "+NoPrimaryKeyCheck)
}

// ChannelTarget is a node and the way in which a channel connects to it.
type ChannelTarget struct {
	Address, User, Password string
	// AuthorityPath is empty for encryption without verification.
	AuthorityPath string
}

// ChangeSource configures a channel whose receiver is stopped to connect to target.
func (c Channel) ChangeSource(ctx context.Context, target ChannelTarget, options ...string) error {
	host, port, err := net.SplitHostPort(target.Address)
	if err != nil {
		return err
	}
	if target.AuthorityPath != "" {
		options = append(options, "SOURCE_SSL_VERIFY_SERVER_CERT = 1", "SOURCE_SSL_CA = "+catalog.QuoteString(target.AuthorityPath))
	}
	// Builds of MySQL 5.7 with yaSSL lack TLS 1.2, which loopback does not need.
	if c.Conn.Dialect() == source.MySQL57 && target.AuthorityPath == "" && sqlclient.IsLoopback(target.Address) {
		options = append(options, "SOURCE_SSL = 0")
	} else {
		options = append(options, "SOURCE_SSL = 1")
	}
	// The password comes last: an error quotes only the start of a statement.
	return c.Execute(ctx, fmt.Sprintf("CHANGE REPLICATION SOURCE TO SOURCE_HOST = %s, SOURCE_PORT = %s, SOURCE_CONNECT_RETRY = 1, "+
		"SOURCE_RETRY_COUNT = 86400, SOURCE_HEARTBEAT_PERIOD = 1, %s, SOURCE_USER = %s, SOURCE_PASSWORD = %s",
		catalog.QuoteString(host), port, strings.Join(options, ", "), catalog.QuoteString(target.User), catalog.QuoteString(target.Password)))
}

// ChannelState is the state of a channel's receiver and applier.
type ChannelState struct {
	// IsConfigured is false for a channel that does not exist, or whose creation was interrupted.
	IsConfigured, IsReceiverStopped    bool
	IsReceiving, IsApplying            bool
	ReceiverErrorNumber, ReceiverError string
	ApplierError                       string
}

// applierErrorExpression allows for a server without its message files, which reports only the number.
const applierErrorExpression = "MAX(IF(LAST_ERROR_MESSAGE = '' AND LAST_ERROR_NUMBER <> 0, CONCAT('error ', LAST_ERROR_NUMBER), LAST_ERROR_MESSAGE))"

// ReadState succeeds for a channel that does not exist.
func (c Channel) ReadState(ctx context.Context) (ChannelState, error) {
	rows, err := c.Conn.Query(ctx, "SELECT r.SERVICE_STATE, r.LAST_ERROR_NUMBER, r.LAST_ERROR_MESSAGE, a.SERVICE_STATE, "+
		"(SELECT "+applierErrorExpression+" FROM performance_schema.replication_applier_status_by_worker WHERE CHANNEL_NAME = r.CHANNEL_NAME), "+
		"(SELECT "+applierErrorExpression+" FROM performance_schema.replication_applier_status_by_coordinator WHERE CHANNEL_NAME = r.CHANNEL_NAME), "+
		"(SELECT MAX(USER <> '') FROM performance_schema.replication_connection_configuration WHERE CHANNEL_NAME = r.CHANNEL_NAME) "+
		"FROM performance_schema.replication_connection_status r JOIN performance_schema.replication_applier_status a USING (CHANNEL_NAME) "+
		"WHERE CHANNEL_NAME = "+catalog.QuoteString(c.Name))
	if err != nil || len(rows) == 0 {
		return ChannelState{IsReceiverStopped: true}, err
	}
	row := rows[0]
	threads := ChannelState{IsReceiving: row[0] == "ON", ReceiverErrorNumber: row[1], ReceiverError: row[2], IsApplying: row[3] == "ON", ApplierError: row[4]}
	threads.IsConfigured, threads.IsReceiverStopped = row[6] == "1", row[0] == "OFF"
	if threads.ApplierError == "" {
		threads.ApplierError = row[5]
	}
	return threads, nil
}

// IsRejected reports whether the node has answered the request for its binlog with an error.
func (s ChannelState) IsRejected() bool {
	return s.ReceiverErrorNumber == errorSourceRejectedIO || s.ReceiverErrorNumber == errorSourceRejectedIOMySQL57
}

// GetError returns nil if the channel is running.
func (s ChannelState) GetError() error {
	switch {
	case s.IsReceiving && s.IsApplying:
		return nil
	case s.ApplierError != "":
		return errors.New(s.ApplierError)
	case s.ReceiverError != "":
		return errors.New(s.ReceiverError)
	default:
		return errors.New("the source's replication channel is not running")
	}
}

// The replication channels that a leader creates on the source.
const (
	ReverseChannel = "transload"
	// ProbeChannel exists only while a cutover checks that the source can reach the cluster, and during ExecuteUnderFence.
	ProbeChannel = "transload_probe"
)

// FirstVersionWithSourceKeywords has CHANGE REPLICATION SOURCE.
const FirstVersionWithSourceKeywords = 80023

// MySQL error numbers.
const (
	errorSourceRejectedIO        = "13114"
	errorSourceRejectedIOMySQL57 = "1236"
)

// ReadChannelState reads the state of ReverseChannel on a new connection.
func ReadChannelState(ctx context.Context, config source.Config) (ChannelState, error) {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return ChannelState{}, err
	}
	defer conn.Close()
	return Channel{Conn: conn, Name: ReverseChannel}.ReadState(ctx)
}
