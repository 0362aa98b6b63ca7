package fence

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// Channel is a replication channel on the source.
type Channel struct {
	Conn    *source.Conn
	Name    string
	Control profile.ChannelControl
}

// NewReverseChannel returns the channel of the reverse stream that has followed a cutover with method.
func NewReverseChannel(conn *source.Conn, method state.Fence) Channel {
	if method.ChannelControl.IsManaged() {
		return Channel{Conn: conn, Control: method.ChannelControl}
	}
	return Channel{Conn: conn, Name: ReverseChannel}
}

// Threads selects the threads of a channel.
type Threads string

// The values of Threads.
const (
	AllThreads Threads = ""
	Receiver   Threads = " IO_THREAD"
	Applier    Threads = " SQL_THREAD"
)

// Execute runs statement for this channel.
func (c Channel) Execute(ctx context.Context, statement string) error {
	if err := c.RejectManaged(); err != nil {
		return err
	}
	return c.Conn.Execute(ctx, statement+" FOR CHANNEL "+catalog.QuoteString(c.Name))
}

// control runs verb, the source's keyword for a replica, and clauses.
func (c Channel) control(ctx context.Context, verb, clauses string) error {
	switch {
	case c.IsReplayed() && verb == "STOP":
		return c.endReplaySessions(ctx)
	case c.IsReplayed():
		return nil
	}
	return c.Execute(ctx, verb+" "+c.Conn.Profile().Replication.Replica+clauses)
}

// Start has no effect on a running thread.
func (c Channel) Start(ctx context.Context, threads Threads) error {
	return c.control(ctx, "START", string(threads))
}

// StartApplierUntil starts an applier that stops by itself. condition follows UNTIL.
func (c Channel) StartApplierUntil(ctx context.Context, condition string) error {
	return c.control(ctx, "START", string(Applier)+" UNTIL "+condition)
}

// Stop has no effect on a stopped thread.
func (c Channel) Stop(ctx context.Context, threads Threads) error {
	return c.control(ctx, "STOP", string(threads))
}

// DiscardRelayLog stops the channel, and keeps its configuration.
func (c Channel) DiscardRelayLog(ctx context.Context) error {
	return cmp.Or(c.Stop(ctx, AllThreads), c.control(ctx, "RESET", ""))
}

// Remove succeeds if the channel does not exist.
func (c Channel) Remove(ctx context.Context) error {
	if c.Control.IsManaged() {
		return c.removeByProcedures(ctx)
	}
	if err := IgnoreMissingChannel(c.Stop(ctx, AllThreads)); err != nil {
		return err
	}
	return IgnoreMissingChannel(c.control(ctx, "RESET", " ALL"))
}

func (c Channel) changeOptions(ctx context.Context, options ...string) error {
	return c.Execute(ctx, c.formatOptionChange(options))
}

// formatOptionChange assigns options, in which each name that starts with SOURCE_ gets the source's prefix instead.
func (c Channel) formatOptionChange(options []string) string {
	syntax := c.Conn.Profile().Replication
	for index, option := range options {
		if rest, hasPrefix := strings.CutPrefix(option, "SOURCE_"); hasPrefix {
			options[index] = syntax.OptionPrefix + rest
		}
	}
	return syntax.ChangeSource + " " + strings.Join(options, ", ")
}

// IgnoreMissingChannel returns nil if err says that a channel does not exist.
func IgnoreMissingChannel(err error) error {
	if source.GetErrorNumber(err) == sqlerror.ReplicaChannelDoesNotExist {
		return nil
	}
	return err
}

// noPrimaryKeyCheck overrides the source's sql_require_primary_key, which would refuse tables that the cluster has created.
const noPrimaryKeyCheck = "REQUIRE_TABLE_PRIMARY_KEY_CHECK = OFF"

// DisablePrimaryKeyCheck adds noPrimaryKeyCheck to a channel that lacks it, which stops the applier.
func (c Channel) DisablePrimaryKeyCheck(ctx context.Context) error {
	if !c.Conn.Profile().HasPrimaryKeyCheckOption {
		return nil
	}
	row, err := c.Conn.QueryRow(ctx, "SELECT REQUIRE_TABLE_PRIMARY_KEY_CHECK FROM performance_schema.replication_applier_configuration "+
		"WHERE CHANNEL_NAME = "+catalog.QuoteString(c.Name), 1)
	if err != nil || row[0] == "OFF" {
		return err
	}
	if err := c.Stop(ctx, AllThreads); err != nil {
		return err
	}
	return c.changeOptions(ctx, noPrimaryKeyCheck)
}

// ChannelTarget is a node and the way in which a channel connects to it.
type ChannelTarget struct {
	Address, User, Password string
	// AuthorityPath is empty for encryption without verification.
	AuthorityPath string
}

// ChangeSource configures a channel whose receiver is stopped to connect to target.
func (c Channel) ChangeSource(ctx context.Context, target ChannelTarget, options ...string) error {
	options, err := c.listSourceOptions(target, options)
	if err != nil {
		return err
	}
	return c.changeOptions(ctx, options...)
}

// ListCreationOptions returns the options of ChangeSource for a new channel of the reverse stream.
func (c Channel) ListCreationOptions() []string {
	options := []string{"SOURCE_AUTO_POSITION = 1"}
	if c.Conn.Profile().HasPrimaryKeyCheckOption {
		options = append(options, noPrimaryKeyCheck)
	}
	return options
}

func (c Channel) listSourceOptions(target ChannelTarget, options []string) ([]string, error) {
	host, port, err := net.SplitHostPort(target.Address)
	if err != nil {
		return nil, err
	}
	if target.AuthorityPath != "" {
		options = append(options, "SOURCE_SSL_VERIFY_SERVER_CERT = 1", "SOURCE_SSL_CA = "+catalog.QuoteString(target.AuthorityPath))
	}
	// Loopback does not need TLS.
	if c.Conn.Profile().MayLackModernTLS && target.AuthorityPath == "" && sqlclient.IsLoopback(target.Address) {
		options = append(options, "SOURCE_SSL = 0")
	} else {
		options = append(options, "SOURCE_SSL = 1")
	}
	// The password comes last: an error quotes only the start of a statement.
	return slices.Concat(
		[]string{"SOURCE_HOST = " + catalog.QuoteString(host), "SOURCE_PORT = " + port, "SOURCE_CONNECT_RETRY = 1", "SOURCE_RETRY_COUNT = 86400", "SOURCE_HEARTBEAT_PERIOD = 1"},
		options, []string{"SOURCE_USER = " + catalog.QuoteString(target.User), "SOURCE_PASSWORD = " + catalog.QuoteString(target.Password)}), nil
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
	if c.IsReplayed() {
		return c.readReplayState(ctx)
	}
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
	case s.IsRejected() && (s.ReceiverError == "" || strings.Contains(s.ReceiverError, "purged required")): // A server without its message files has no text.
		return errors.New(cmp.Or(s.ReceiverError, "error 1236") + ". If all nodes have purged transactions that the source lacks, run `transload migrate resend --all`")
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

// MySQL error numbers.
const (
	errorSourceRejectedIO        = "13114"
	errorSourceRejectedIOMySQL57 = "1236"
)

// ReadChannelState reads the state of the reverse stream's channel on a new connection.
func ReadChannelState(ctx context.Context, current state.Record) (ChannelState, error) {
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return ChannelState{}, err
	}
	defer conn.Close()
	return NewReverseChannel(conn, current.Fence).ReadState(ctx)
}
