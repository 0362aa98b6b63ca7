// Package sqlclient opens database/sql connection pools to Transload nodes and MySQL servers.
package sqlclient

import (
	"context"
	"crypto/tls"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/transload/transload/internal/base/localuser"
)

const connectTimeout = 3 * time.Second

// Endpoint is a server and the account to use on it.
type Endpoint struct {
	Address  string
	User     string
	Password string
	// TLS is nil for an unencrypted connection.
	TLS *tls.Config
	// TrustsLoopback replaces TLS if Address is a loopback address: the connection is encrypted, and the server's process must not
	// belong to another regular user.
	TrustsLoopback bool
}

// IsLoopback reports whether the HOST:PORT address can only be this machine's.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// IsCertificateError reports whether the server's certificate was rejected, so that no password was sent.
func IsCertificateError(err error) bool {
	_, ok := errors.AsType[*tls.CertificateVerificationError](err)
	return ok
}

// Open returns a pool whose connections start in database, which may be empty. It does not connect.
func (e Endpoint) Open(database string) *sql.DB {
	config := mysql.NewConfig()
	config.Net, config.Addr, config.DBName = "tcp", e.Address, database
	config.User, config.Passwd, config.TLS = e.User, e.Password, e.TLS
	if e.TrustsLoopback && IsLoopback(e.Address) {
		_ = config.Apply(mysql.BeforeConnect(verifyServerUser)) // This option never fails.
	}
	if e.Address == "" {
		// The driver would send the password to its default address.
		config.DialFunc = func(context.Context, string, string) (net.Conn, error) {
			return nil, errors.New("the server address is empty")
		}
	}
	config.Timeout = connectTimeout
	// Every failure also reaches the caller as an error.
	config.Logger = &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	if err != nil {
		panic(err) // NewConnector rejects only options that are not set here.
	}
	return sql.OpenDB(connector)
}

// verifyServerUser changes the config of one connection, so that no other user of this machine gets the password by listening on its port.
func verifyServerUser(_ context.Context, config *mysql.Config) error {
	var connection net.Conn
	config.DialFunc = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		connection, err = new(net.Dialer).DialContext(ctx, network, address)
		return connection, err
	}
	config.TLS = &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(tls.ConnectionState) error {
		if err := localuser.CheckServer(connection.LocalAddr().(*net.TCPAddr).AddrPort(), connection.RemoteAddr().(*net.TCPAddr).AddrPort()); err != nil {
			return &tls.CertificateVerificationError{Err: fmt.Errorf("%w, so it gets no password without --tls-skip-verify", err)}
		}
		return nil
	}}
	return nil
}

// FormatURL returns the endpoint, with its password, in the form that `migrate start --source` takes.
func (e Endpoint) FormatURL() string {
	return (&url.URL{Scheme: "mysql", User: url.UserPassword(e.User, e.Password), Host: e.Address}).String()
}

// GetErrorNumber returns the MySQL error number in err, or 0 if err is not an answer from a server.
func GetErrorNumber(err error) uint16 {
	if serverError, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return serverError.Number
	}
	return 0
}

// IsDialError reports whether err arose before a connection existed, so that nothing was sent.
func IsDialError(err error) bool {
	networkError, ok := errors.AsType[*net.OpError](err)
	return ok && networkError.Op == "dial"
}
