package migration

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

// channel is a replication channel on the source.
type channel struct {
	conn *source.Conn
	name string
}

func (c channel) execute(ctx context.Context, statement string) error {
	return c.conn.Execute(ctx, c.conn.Dialect().Translate(statement)+" FOR CHANNEL "+catalog.QuoteString(c.name))
}

// remove succeeds if the channel does not exist.
func (c channel) remove(ctx context.Context) error {
	if err := ignoreMissingChannel(c.execute(ctx, "STOP REPLICA")); err != nil {
		return err
	}
	return ignoreMissingChannel(c.execute(ctx, "RESET REPLICA ALL"))
}

func ignoreMissingChannel(err error) error {
	if source.GetErrorNumber(err) == sqlerror.ReplicaChannelDoesNotExist {
		return nil
	}
	return err
}

// noPrimaryKeyCheck overrides the source's sql_require_primary_key, which would refuse tables that the cluster has created.
const noPrimaryKeyCheck = "REQUIRE_TABLE_PRIMARY_KEY_CHECK = OFF"

// disablePrimaryKeyCheck adds noPrimaryKeyCheck to a channel that lacks it, which stops the applier.
func (c channel) disablePrimaryKeyCheck(ctx context.Context) error {
	if c.conn.Dialect() == source.MySQL57 {
		return nil
	}
	row, err := c.conn.QueryRow(ctx, "SELECT REQUIRE_TABLE_PRIMARY_KEY_CHECK FROM performance_schema.replication_applier_configuration "+
		"WHERE CHANNEL_NAME = "+catalog.QuoteString(c.name), 1)
	if err != nil || row[0] == "OFF" {
		return err
	}
	if err := c.execute(ctx, "STOP REPLICA"); err != nil {
		return err
	}
	return c.execute(ctx, "CHANGE REPLICATION SOURCE TO "+noPrimaryKeyCheck)
}

// channelTarget is a node and the way in which a channel connects to it.
type channelTarget struct {
	address, user, password string
	// authorityPath is empty for encryption without verification.
	authorityPath string
}

// changeSource configures a channel whose receiver is stopped to connect to target.
func (c channel) changeSource(ctx context.Context, target channelTarget, options ...string) error {
	host, port, err := net.SplitHostPort(target.address)
	if err != nil {
		return err
	}
	if target.authorityPath != "" {
		options = append(options, "SOURCE_SSL_VERIFY_SERVER_CERT = 1", "SOURCE_SSL_CA = "+catalog.QuoteString(target.authorityPath))
	}
	// Builds of MySQL 5.7 with yaSSL lack TLS 1.2, which loopback does not need.
	if c.conn.Dialect() == source.MySQL57 && target.authorityPath == "" && sqlclient.IsLoopback(target.address) {
		options = append(options, "SOURCE_SSL = 0")
	} else {
		options = append(options, "SOURCE_SSL = 1")
	}
	// The password comes last: an error quotes only the start of a statement.
	return c.execute(ctx, fmt.Sprintf("CHANGE REPLICATION SOURCE TO SOURCE_HOST = %s, SOURCE_PORT = %s, SOURCE_CONNECT_RETRY = 1, "+
		"SOURCE_RETRY_COUNT = 86400, SOURCE_HEARTBEAT_PERIOD = 1, %s, SOURCE_USER = %s, SOURCE_PASSWORD = %s",
		catalog.QuoteString(host), port, strings.Join(options, ", "), catalog.QuoteString(target.user), catalog.QuoteString(target.password)))
}

// channelState is the state of a channel's receiver and applier.
type channelState struct {
	// isConfigured is false for a channel that does not exist, or whose creation was interrupted.
	isConfigured, isReceiverStopped    bool
	isReceiving, isApplying            bool
	receiverErrorNumber, receiverError string
	applierError                       string
}

// applierErrorExpression allows for a server without its message files, which reports only the number.
const applierErrorExpression = "MAX(IF(LAST_ERROR_MESSAGE = '' AND LAST_ERROR_NUMBER <> 0, CONCAT('error ', LAST_ERROR_NUMBER), LAST_ERROR_MESSAGE))"

func (c channel) readState(ctx context.Context) (channelState, error) {
	rows, err := c.conn.Query(ctx, "SELECT r.SERVICE_STATE, r.LAST_ERROR_NUMBER, r.LAST_ERROR_MESSAGE, a.SERVICE_STATE, "+
		"(SELECT "+applierErrorExpression+" FROM performance_schema.replication_applier_status_by_worker WHERE CHANNEL_NAME = r.CHANNEL_NAME), "+
		"(SELECT "+applierErrorExpression+" FROM performance_schema.replication_applier_status_by_coordinator WHERE CHANNEL_NAME = r.CHANNEL_NAME), "+
		"(SELECT MAX(USER <> '') FROM performance_schema.replication_connection_configuration WHERE CHANNEL_NAME = r.CHANNEL_NAME) "+
		"FROM performance_schema.replication_connection_status r JOIN performance_schema.replication_applier_status a USING (CHANNEL_NAME) "+
		"WHERE CHANNEL_NAME = "+catalog.QuoteString(c.name))
	if err != nil || len(rows) == 0 {
		return channelState{isReceiverStopped: true}, err
	}
	row := rows[0]
	threads := channelState{isReceiving: row[0] == "ON", receiverErrorNumber: row[1], receiverError: row[2], isApplying: row[3] == "ON", applierError: row[4]}
	threads.isConfigured, threads.isReceiverStopped = row[6] == "1", row[0] == "OFF"
	if threads.applierError == "" {
		threads.applierError = row[5]
	}
	return threads, nil
}

// isRejected reports whether the node has answered the request for its binlog with an error.
func (s channelState) isRejected() bool {
	return s.receiverErrorNumber == errorSourceRejectedIO || s.receiverErrorNumber == errorSourceRejectedIOMySQL57
}

// getError returns nil if the channel is running.
func (s channelState) getError() error {
	switch {
	case s.isReceiving && s.isApplying:
		return nil
	case s.applierError != "":
		return errors.New(s.applierError)
	case s.receiverError != "":
		return errors.New(s.receiverError)
	default:
		return errors.New("the source's replication channel is not running")
	}
}
