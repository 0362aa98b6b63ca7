package source

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/base/tcptimeout"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/sql/lexer"
)

const (
	connectTimeout = 10 * time.Second
	// retransmissionTimeout equals the time after which keepalive ends a connection without unacknowledged data.
	retransmissionTimeout = 15 * time.Second
	readBufferSize        = 256 << 10
	nullCell              = 0xfb
	// A packet that starts with mysql.EOF_HEADER is a row if it is at least this long.
	minimumLongRowSize = 9
	// handshakeCollation is no server's default, so a session has it only if the server applies the handshake.
	handshakeCollation = "utf8mb4_esperanto_ci"
)

// sessionSetup makes results independent of the source's defaults: values arrive in their column's
// character set, TIMESTAMP in UTC, and SHOW CREATE in its plain form. Backpressure and throttling may
// leave a connection unread or idle for long; a watchdog ends those that hold locks for an unresponsive process.
// init_connect or a server option may have overridden the character set of the handshake. MariaDB and MySQL 5.6 skip
// the versioned comment, so that the preflight can report their version.
var sessionSetup = "SET @login_collation = COALESCE(@login_collation, @@session.collation_connection), " +
	"NAMES utf8mb4, SESSION character_set_results = 'binary', time_zone = '+00:00', sql_mode = " + sessionSQLMode + ", autocommit = 1, " +
	"sql_quote_show_create = 1, sql_select_limit = 18446744073709551615, /*!50708 max_execution_time = 0, */ sql_big_selects = 1, " +
	"group_concat_max_len = 4294967295, net_write_timeout = 600, wait_timeout = 28800"

// dial returns an authenticated connection with the source's default session settings. ctx bounds
// only the attempt to connect.
func dial(ctx context.Context, config Config, isCompressed bool) (_ *client.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	dialer := net.Dialer{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 2 * time.Second, Count: 5},
		Control: func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(descriptor uintptr) { tcptimeout.LimitRetransmission(descriptor, retransmissionTimeout) })
		},
	}
	socket, err := dialer.DialContext(ctx, "tcp", config.Address)
	if err != nil {
		// The dialer can notice the deadline before ctx does, and reports no cause.
		if deadline, _ := ctx.Deadline(); !time.Now().Before(deadline) {
			<-ctx.Done()
			err = fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
		return nil, fmt.Errorf("connect to source %s: %w", config, err)
	}
	closeSocket := socket.Close
	stop := context.AfterFunc(ctx, func() { _ = closeSocket() })
	defer func() {
		// The library indexes a greeting without checking its length.
		if cause := recover(); cause != nil {
			socket.Close()
			err = fmt.Errorf("connect to source %s: malformed handshake: %v: %w", config, cause, ErrRetry)
		}
	}()
	greeting, socket := peekGreeting(socket)
	tlsConfig, err := config.SelectTLSConfig(greeting)
	if err != nil {
		stop()
		socket.Close()
		return nil, err
	}
	if tlsConfig == nil {
		socket = &nonceSocket{Conn: socket}
	}
	network, librarySocket, handshake := "tcp", socket, &handshakeSocket{Conn: socket, tlsConfig: tlsConfig}
	if isCompressed {
		if librarySocket = handshake; tlsConfig != nil {
			// On this network, the library authenticates as it does under TLS.
			network, tlsConfig = "unix", nil
		}
	}
	useSocket := func(context.Context, string, string) (net.Conn, error) { return librarySocket, nil }
	conn, err := client.ConnectWithDialer(ctx, network, config.Address, config.User, config.Password, "", useSocket, func(conn *client.Conn) error {
		handshake.client = conn
		conn.SetTLSConfig(tlsConfig)
		if err := conn.SetCollation(handshakeCollation); err != nil {
			return err
		}
		// Conn.VisitRows speaks the protocol without these two extensions.
		conn.UnsetCapability(mysql.CLIENT_QUERY_ATTRIBUTES | mysql.CLIENT_DEPRECATE_EOF)
		// The procedures of a managed service return result sets.
		if err := conn.SetCapability(mysql.CLIENT_MULTI_RESULTS); err != nil {
			return err
		}
		if isCompressed {
			return conn.SetCapability(mysql.CLIENT_ZSTD_COMPRESSION_ALGORITHM)
		}
		return nil
	})
	if !stop() {
		return nil, fmt.Errorf("connect to source %s: handshake did not finish: %w: %w", config, context.Cause(ctx), ErrRetry)
	}
	err = cmp.Or(handshake.tlsError, err)
	if _, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err); isCertificateError {
		return nil, fmt.Errorf("connect to source %s: %w; add ssl-mode=verify-ca&ssl-ca=FILE to the URL, "+
			"or ssl-mode=required to encrypt without verification", config, err)
	}
	if rejection, isServerError := errors.AsType[*mysql.MyError](err); isServerError && rejection.Code == mysql.ER_ACCESS_DENIED_ERROR {
		return nil, fmt.Errorf("connect to source %s: %w; check that the account accepts the host of every node, "+
			"and the password in the URL, --source-password-file or $TRANSLOAD_SOURCE_PASSWORD", config, rejection)
	}
	if err != nil {
		return nil, fmt.Errorf("connect to source %s: %w", config, err)
	}
	// The library would compress even if the peer, such as a proxy, has not offered the capability.
	conn.Compression = mysql.MYSQL_COMPRESS_NONE
	if strings.Contains(conn.CapabilityString(), mysql.CapNames[mysql.CLIENT_ZSTD_COMPRESSION_ALGORITHM]) {
		conn.Conn.Conn = newCompressedSocket(conn.Conn.Conn)
	}
	return conn, nil
}

// Conn is a session on the source. It never reconnects, and it is not safe for concurrent use,
// except for Close. A call whose context ends closes the connection.
type Conn struct {
	// convertsLiterals is set while the session has NO_BACKSLASH_ESCAPES. Callers write their literals with escapes regardless.
	convertsLiterals bool

	config Config
	client *client.Conn
	// status has the server's flags after the last statement without a result set.
	status uint16
	// input replaces the client's reader after the handshake, and largePacket holds what does not fit its buffer.
	input       *bufio.Reader
	largePacket []byte
	// rowPacket is the row that VisitRows is visiting, and cells are its parts.
	rowPacket []byte
	cells     [][]byte
	profile   *profile.Profile
	// beforeLargePacket, if set, receives the size of the first part of a packet that needs largePacket.
	beforeLargePacket func(size int) error
	// isGuarded is set by Snapshot.startGuard.
	isGuarded bool
	usage     *usage
	// compressedConnection, if set, is a compressed connection of the same snapshot.
	compressedConnection *Conn
	// isReceivingRows is set from the first row of Snapshot.Read to its end.
	isReceivingRows, isAwaitingBytes atomic.Bool
	// lastQuery is the last one sent, and lastReadTime is the start of the last read of the socket, in Unix nanoseconds.
	lastQuery    atomic.Pointer[string]
	lastReadTime atomic.Int64
	// silenceTimer runs during each read. silenceError is set once closeIfUnreachable has closed the connection.
	silenceTimeout time.Duration
	silenceTimer   *time.Timer
	silenceError   atomic.Pointer[error]
}

// Connect opens a session with the settings that exact reading needs.
func Connect(ctx context.Context, config Config) (*Conn, error) { return connect(ctx, config, false) }

func connect(ctx context.Context, config Config, isCompressed bool) (*Conn, error) {
	raw, err := dial(ctx, config, isCompressed)
	if err != nil {
		return nil, err
	}
	conn := &Conn{
		config: config, usage: getUsage(config), client: raw, profile: profile.ForServer(raw.GetServerVersion()), silenceTimeout: defaultSilenceTimeout,
	}
	conn.input = bufio.NewReaderSize(observedSocket{conn, raw.Conn.Conn}, readBufferSize)
	conn.usage.sessionIDs.Store(fmt.Sprint(conn.ConnectionID()), conn)
	if err := conn.Execute(ctx, sessionSetup+conn.profile.SessionSetup); err != nil {
		conn.Close()
		return nil, err
	}
	conn.convertsLiterals = conn.status&mysql.SERVER_STATUS_NO_BACKSLASH_ESCAPED != 0
	return conn, nil
}

// Close ends the session, which releases its locks and its snapshot.
func (c *Conn) Close() {
	c.usage.removeSession(c)
	c.client.Conn.Conn.Close()
}

// ServerVersion returns the version that the server announced.
func (c *Conn) ServerVersion() string { return c.client.GetServerVersion() }

// Profile describes the server.
func (c *Conn) Profile() *profile.Profile { return c.profile }

// ConnectionID returns the number by which KILL names this session.
func (c *Conn) ConnectionID() uint32 { return c.client.GetConnectionID() }

// Execute runs statements in order and discards their results.
func (c *Conn) Execute(ctx context.Context, statements ...string) error {
	for _, statement := range statements {
		if err := c.VisitRows(ctx, statement, func([][]byte) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// Query returns all rows of query as text. NULL is the empty string.
func (c *Conn) Query(ctx context.Context, query string) ([][]string, error) {
	var rows [][]string
	err := c.VisitRows(ctx, query, newRowCollector(&rows))
	return rows, err
}

// newRowCollector returns a visitor that appends each row to rows.
func newRowCollector(rows *[][]string) func(cells [][]byte) error {
	return func(cells [][]byte) error {
		row := make([]string, len(cells))
		for i, cell := range cells {
			row[i] = string(cell)
		}
		*rows = append(*rows, row)
		return nil
	}
}

// Config returns the configuration with which c has connected.
func (c *Conn) Config() Config { return c.config }

// ConnectAgain opens another session on the server of c.
func (c *Conn) ConnectAgain(ctx context.Context) (*Conn, error) { return Connect(ctx, c.config) }

// QueryRow returns the only row of query, which must have at least minimumColumnCount columns.
func (c *Conn) QueryRow(ctx context.Context, query string, minimumColumnCount int) ([]string, error) {
	rows, err := c.Query(ctx, query)
	if err != nil {
		return nil, err
	}
	if len(rows) != 1 || len(rows[0]) < minimumColumnCount {
		return nil, fmt.Errorf("source query %q returned %d rows; expected one with %d columns", abbreviate(query), len(rows), minimumColumnCount)
	}
	return rows[0], nil
}

// VisitRows streams the rows of query to visit without allocating. A nil cell is NULL, and cells
// are valid only during the call. It returns nil only after the server has marked the end of the
// result, so a broken connection never looks like a short table. An error of visit closes the
// connection and is returned as it is.
func (c *Conn) VisitRows(ctx context.Context, query string, visit func(cells [][]byte) error) error {
	stop := context.AfterFunc(ctx, c.Close)
	defer stop()
	// An idle connection must not keep the memory of its largest row.
	defer func() { c.largePacket, c.rowPacket, c.cells = nil, nil, nil }()
	var visitError error
	hasSentRows := false
	runQuery := func() error {
		return c.streamRows(query, func(cells [][]byte) error {
			hasSentRows, visitError = true, visit(cells)
			return visitError
		})
	}
	err := runQuery()
	if !hasSentRows && isDateModeError(err) {
		err = c.runAllowingMoreDates(ctx, runQuery)
	}
	switch {
	case err == nil:
		return nil
	case visitError != nil:
		c.Close()
		return visitError
	case ctx.Err() != nil:
		return context.Cause(ctx)
	default:
		return fmt.Errorf("source query %q: %w", abbreviate(query), err)
	}
}

// sendQuery sends query as one command, which takes a row of the source's digest table.
func (c *Conn) sendQuery(query string) error {
	c.lastQuery.Store(&query)
	return c.sendCommand(convertStringLiterals(query, lexer.Mode{}, c.convertsLiterals))
}

func (c *Conn) sendCommand(text string) error {
	c.usage.queryCount.Add(1)
	c.client.ResetSequence()
	return c.client.WritePacket(append([]byte{0, 0, 0, 0, mysql.COM_QUERY}, text...))
}

func (c *Conn) streamRows(query string, visit func(cells [][]byte) error) error {
	c.lastQuery.Store(&query)
	if err := c.runCommands(c.planCommands(query), visit); !errors.Is(err, errPreparationFailed) {
		return err
	}
	return c.streamRowsDirectly(query, visit)
}

func (c *Conn) streamRowsDirectly(query string, visit func(cells [][]byte) error) error {
	if err := c.sendQuery(query); err != nil {
		return err
	}
	return c.readResult(visit)
}

func (c *Conn) readResult(visit func(cells [][]byte) error) error {
	packet, err := c.readPacket()
	if err != nil {
		return err
	} else if packet[0] == mysql.OK_HEADER {
		return c.readStatus(packet)
	}
	columnCount, _, ok := cutLength(packet)
	if !ok {
		return mysql.ErrMalformPacket
	}
	// The column definitions and their terminator.
	for range columnCount + 1 {
		if _, err := c.readPacket(); err != nil {
			return err
		}
	}
	for {
		packet, err := c.readPacket()
		if err != nil || (packet[0] == mysql.EOF_HEADER && len(packet) < minimumLongRowSize) {
			return err
		}
		if c.cells, ok = splitCells(c.cells[:0], packet); !ok || uint64(len(c.cells)) != columnCount {
			return mysql.ErrMalformPacket
		}
		c.rowPacket = packet
		if err := visit(c.cells); err != nil {
			return err
		}
	}
}

// readStatus sets c.status from an OK packet.
func (c *Conn) readStatus(packet []byte) error {
	const statusSize, precedingNumberCount = 2, 2
	rest := packet[1:]
	for range precedingNumberCount {
		if len(rest) > 0 {
			_, rest, _ = cutLength(rest)
		}
	}
	if len(rest) < statusSize {
		return mysql.ErrMalformPacket
	}
	c.status = binary.LittleEndian.Uint16(rest)
	return nil
}

// readPacket returns a non-empty packet that is valid until the next call, or the server's error.
func (c *Conn) readPacket() ([]byte, error) {
	packet, err := c.readPayload()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", mysql.ErrBadConn, err)
	}
	if len(packet) == 0 {
		return nil, mysql.ErrMalformPacket
	}
	if packet[0] == mysql.ERR_HEADER {
		return nil, c.client.HandleErrorPacket(bytes.Clone(packet))
	}
	return packet, nil
}

// readPayload joins the parts of a packet, and copies nothing if it has one part that fits the buffer.
func (c *Conn) readPayload() ([]byte, error) {
	const headerSize, maximumRetainedSize = 4, 4 << 20
	if cap(c.largePacket) > maximumRetainedSize {
		c.largePacket, c.rowPacket, c.cells = nil, nil, nil
	}
	for c.largePacket = c.largePacket[:0]; ; {
		header, err := c.input.Peek(headerSize)
		if err != nil {
			return nil, err
		}
		size, start := int(mysql.FixedLengthInt(header[:3])), len(c.largePacket)
		_, _ = c.input.Discard(headerSize) // cannot fail after Peek
		if start == 0 && size <= readBufferSize {
			payload, err := c.input.Peek(size)
			_, _ = c.input.Discard(len(payload))
			return payload, err
		}
		if start == 0 && c.beforeLargePacket != nil {
			if err := c.beforeLargePacket(size); err != nil {
				return nil, err
			}
		}
		c.largePacket = slices.Grow(c.largePacket, size)[:start+size]
		if _, err := io.ReadFull(c.input, c.largePacket[start:]); err != nil || size < mysql.MaxPayloadLen {
			return c.largePacket, err
		}
	}
}

func splitCells(cells [][]byte, packet []byte) ([][]byte, bool) {
	for len(packet) > 0 {
		if packet[0] == nullCell {
			cells, packet = append(cells, nil), packet[1:]
			continue
		}
		length, rest, ok := cutLength(packet)
		if !ok || length > uint64(len(rest)) {
			return nil, false
		}
		cells, packet = append(cells, rest[:length:length]), rest[length:]
	}
	return cells, true
}

// cutLength splits a length-encoded integer from the non-empty data.
func cutLength(data []byte) (length uint64, rest []byte, ok bool) {
	var size int
	switch data[0] {
	case 0xfc:
		size = 2
	case 0xfd:
		size = 3
	case 0xfe:
		size = 8
	default:
		return uint64(data[0]), data[1:], data[0] < nullCell
	}
	if len(data) <= size {
		return 0, nil, false
	}
	return mysql.FixedLengthInt(data[1 : 1+size]), data[1+size:], true
}

func abbreviate(query string) string {
	const limit = 160
	if len(query) <= limit {
		return query
	}
	return strings.ToValidUTF8(query[:limit], "") + "..."
}
