package server

import (
	"bytes"
	"context"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net"
	"strings"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/sysvar"
)

const (
	loginTimeout = 10 * time.Second
	// loginDatabaseTimeout ends the lookup of the default database early enough to answer within loginTimeout.
	loginDatabaseTimeout = 5 * time.Second
	maxLoginPacketSize   = 128 << 10
	// accountRefreshTimeout bounds the wait for current accounts. After it, a login uses this node's own copy.
	accountRefreshTimeout = time.Second
	accountPollInterval   = 10 * time.Millisecond
)

// The one-byte messages of caching_sha2_password.
const (
	publicKeyRequest = 2
	fastAuthSuccess  = 3
	fullAuthRequest  = 4
)

// bufferedSocket reads through the packet reader, which may hold the start of the TLS handshake.
type bufferedSocket struct {
	net.Conn
	reader io.Reader
}

func (s bufferedSocket) Read(destination []byte) (int, error) { return s.reader.Read(destination) }

// runHandshake exchanges the first packets and starts TLS if the client asks for it.
func (c *connection) runHandshake() (wire.Login, error) {
	settings := c.server.config.Engine
	greeting := wire.Greeting{
		ServerVersion: sysvar.ServerVersion, ConnectionID: c.id, Nonce: c.nonce, Plugin: accounts.CachingSHA2Plugin,
		// Every collation above 255 is one of utf8mb4.
		Collation: uint8(min(c.server.getDefaultClientCollation(), catalog.CollationDefault)),
		Status:    getStatusFlags(settings.GetGlobalNumber("autocommit") != 0, false, false, lexer.ParseMode(settings.GetGlobalText("sql_mode"))),
	}
	payload, err := c.exchange(greeting.Encode())
	if err == nil && wire.IsTLSRequest(payload) {
		c.tls = tls.Server(bufferedSocket{Conn: c.socket, reader: c.reader}, c.server.config.TLS)
		c.reader, c.writer = wire.NewReader(c.tls), wire.NewWriter(c.tls)
		payload, err = c.readPacket(maxLoginPacketSize)
	}
	if err != nil {
		return wire.Login{}, err
	}
	return wire.DecodeLogin(payload)
}

func (c *connection) exchange(payload []byte) ([]byte, error) {
	if err := c.writer.WritePacket(payload); err != nil {
		return nil, err
	}
	if err := c.writer.Flush(); err != nil {
		return nil, err
	}
	return c.readPacket(maxLoginPacketSize)
}

// refreshAccounts reports whether it made the local accounts current, so that they reflect every acknowledged account
// statement. It also waits for the first leader to create root.
func (s *Server) refreshAccounts(ctx context.Context) bool {
	if _, hasLeader := s.config.Cluster.Leader(); !hasLeader {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, accountRefreshTimeout)
	defer cancel()
	for s.config.Cluster.ReadIndex(ctx) == nil && ctx.Err() == nil {
		if set, err := s.config.Accounts.Current(); err != nil || !set.IsEmpty() {
			return true
		}
		time.Sleep(accountPollInterval)
	}
	return false
}

// logIn authenticates the client, replaces the connection's session and writes OK.
func (c *connection) logIn(login wire.Login) error {
	isCurrent := c.server.refreshAccounts(c.ctx)
	if err := c.checkSecureTransport(); err != nil {
		return err
	}
	set, err := c.server.getAccounts()
	if err != nil {
		return err
	}
	// A replica retries a failed login, but stops at error 1290 for its first query.
	if set == c.server.bootstrapAccounts && login.GetAttribute("_client_role") == "binary_log_listener" {
		return newNoQuorumError("This node has no data yet, so it cannot serve a replica")
	}
	account, err := c.authenticate(set, login, isCurrent)
	if err != nil {
		c.server.failedLoginCount.Add(1)
		if !isCurrent && login.User != accounts.Root.User && sqlerror.HasNumber(err, sqlerror.AccessDenied) {
			return newNoQuorumError("This node is behind its leader or has no quorum, and its copy of the accounts does not accept the login")
		}
		return err
	}
	if c.server.exceedsConnectionLimit(0) && !set.GetAccess(account.Name).HasGlobal(accounts.Super, "CONNECTION_ADMIN") {
		return c.server.rejectConnection()
	}
	if !account.IsReserved() && !account.IsLocal {
		if err := c.server.config.Proxy.CheckSuspension(account.User); err != nil {
			return err
		}
	}
	if c.loginCollation, err = c.server.getLoginCollation(catalog.Collation(login.Collation)); err != nil {
		return err
	}
	c.closeSession()
	c.login, c.passwordExpired = login, c.server.hasExpiredPassword(account)
	c.hasStatementLimits = account.HourlyLimits.Queries > 0 || account.HourlyLimits.Updates > 0
	if c.unconfirmedAccount = account; isCurrent {
		c.unconfirmedAccount = nil
	}
	c.process = &process{client: c, proxyNode: login.GetAttribute(proxy.NodeAttribute), identity: identity{
		ConnectionID: c.id, Account: account.Name, User: login.User, Host: c.address.String(), Capabilities: uint32(login.Capabilities),
	}}
	if c.tls != nil {
		state := c.tls.ConnectionState()
		c.process.TLSVersion, c.process.TLSCipher = strings.Replace(tls.VersionName(state.Version), " ", "v", 1), tls.CipherSuiteName(state.CipherSuite)
	}
	if c.openSession(); !isCurrent {
		c.session.engine.MarkDefaultsUnconfirmed()
	}
	if err := c.server.checkConnectionLimits(account, c.server.processes.add(c.process)); err != nil {
		return err
	}
	if c.credential != nil {
		return c.openProxiedSession(account)
	}
	return c.acknowledge(c.selectLoginDatabase())
}

func (c *connection) selectLoginDatabase() (err error) {
	if c.login.Database == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, loginDatabaseTimeout)
	defer cancel()
	if err = c.selectDatabase(ctx, c.login.Database); err != nil && ctx.Err() != nil {
		return newNoQuorumError("This node is behind its leader or has no quorum, so it cannot select the database")
	}
	return err
}

func (c *connection) authenticate(set *accounts.Set, login wire.Login, isCurrent bool) (*accounts.Account, error) {
	account := set.Match(login.User, c.address)
	if account == nil {
		account = accounts.NewDecoyAccount()
	}
	response := login.Response
	if !login.Capabilities.Has(mysql.CLIENT_PLUGIN_AUTH) {
		login.Plugin = accounts.NativePlugin
	}
	// The client library of MySQL 5.7 sends no scramble after a greeting with another plugin, and expects a switch.
	expectsSwitch := login.Capabilities.Has(mysql.CLIENT_PLUGIN_AUTH) && login.Plugin == accounts.NativePlugin && len(response) == 0 && len(account.Credential) > 0
	if login.Plugin != account.Plugin || expectsSwitch {
		if !login.Capabilities.Has(mysql.CLIENT_PLUGIN_AUTH) {
			return nil, sqlerror.New(sqlerror.NotSupportedAuthMode, "Client does not support authentication protocol requested by server; consider upgrading MySQL client")
		}
		var err error
		if response, err = c.exchange(wire.EncodeAuthSwitch(account.Plugin, c.nonce)); err != nil {
			return nil, err
		}
	}
	c.beginProxiedLogin(account, response)
	hasPassword := len(response) > 1
	var isValid bool
	var err error
	switch {
	case !hasPassword:
		isValid = len(account.Credential) == 0
	case account.Plugin == accounts.NativePlugin:
		isValid = account.VerifyNativeScramble(c.nonce, response)
	case c.credential != nil:
		isValid, err = c.verifyProxiedCachingSHA2(account)
	default:
		isValid, err = c.verifyCachingSHA2(account, response)
	}
	if err == nil {
		err = c.server.recordLogin(account, isValid, isCurrent)
	}
	switch {
	case err != nil:
		return nil, err
	case !isValid || account.RequiresTLS && c.tls == nil:
		usingPassword := "NO"
		if hasPassword {
			usingPassword = "YES"
		}
		return nil, sqlerror.New(sqlerror.AccessDenied, "Access denied for user '%s'@'%s' (using password: %s)", login.User, c.address, usingPassword)
	case account.Locked:
		return nil, sqlerror.New(sqlerror.AccountHasBeenLocked, "Access denied for user '%s'@'%s'. Account is locked.", login.User, c.address)
	case c.credential != nil && len(account.Credential) == 0:
		// MySQL logs an empty password like an expired one, so the source decides. On the cluster, passwordExpired still applies.
	case c.server.hasExpiredPassword(account) && !login.Capabilities.Has(mysql.CLIENT_CAN_HANDLE_EXPIRED_PASSWORDS) &&
		c.server.config.Engine.GetGlobalNumber("disconnect_on_expired_password") != 0:
		return nil, sqlerror.New(sqlerror.MustChangePasswordLogin, "Your password has expired. To log in you must change it using a client that supports expired passwords.")
	}
	if !isCurrent {
		c.usedCredentials = c.server.config.Accounts.ListMatchedCredentials(account, c.nonce, response)
	}
	return account, nil
}

func (s *Server) hasExpiredPassword(account *accounts.Account) bool {
	return account.HasExpiredPassword(time.Now(), s.config.Engine.GetPasswordDefaults())
}

func (c *connection) verifyCachingSHA2(account *accounts.Account, scramble []byte) (bool, error) {
	registry := c.server.config.Accounts
	if registry.VerifyCachedScramble(account, c.nonce, scramble) {
		return true, c.writer.WritePacket([]byte{mysql.MORE_DATE_HEADER, fastAuthSuccess})
	}
	_, isValid, err := c.verifyPassword(account)
	return isValid, err
}

// requestPassword runs the full exchange of caching_sha2_password.
func (c *connection) requestPassword() (_ string, isComplete bool, _ error) {
	password, err := c.exchange([]byte{mysql.MORE_DATE_HEADER, fullAuthRequest})
	if err == nil && c.tls == nil {
		password, err = c.receiveEncryptedPassword(password)
	}
	password, isTerminated := bytes.CutSuffix(password, []byte{0})
	return string(password), err == nil && isTerminated, err
}

// receiveEncryptedPassword runs the RSA exchange. It returns an empty password if the message does not decrypt.
func (c *connection) receiveEncryptedPassword(message []byte) ([]byte, error) {
	key, err := c.server.getRSAKey()
	if err != nil {
		return nil, err
	}
	if bytes.Equal(message, []byte{publicKeyRequest}) {
		publicKey, err := x509.MarshalPKIXPublicKey(&key.PublicKey)
		if err != nil {
			return nil, err
		}
		block := pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicKey})
		if message, err = c.exchange(append([]byte{mysql.MORE_DATE_HEADER}, block...)); err != nil {
			return nil, err
		}
	}
	var password []byte
	if err := c.runAdmitted(func() { password, _ = rsa.DecryptOAEP(sha1.New(), nil, key, message, nil) }); err != nil {
		return nil, err
	}
	for index := range password {
		password[index] ^= c.nonce[index%len(c.nonce)]
	}
	return password, nil
}
