package proxy

import (
	"bytes"
	"context"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
)

// NodeAttribute is the connection attribute by which a source session names the node that opened it.
const NodeAttribute = "transload_proxy"

const (
	// relayedCapabilities change the behavior of a session, so the source gets the client's choice.
	relayedCapabilities = wire.Capabilities(mysql.CLIENT_FOUND_ROWS | mysql.CLIENT_LOCAL_FILES | mysql.CLIENT_INTERACTIVE | mysql.CLIENT_IGNORE_SPACE |
		mysql.CLIENT_MULTI_STATEMENTS | mysql.CLIENT_MULTI_RESULTS | mysql.CLIENT_PS_MULTI_RESULTS | mysql.CLIENT_DEPRECATE_EOF)
	ownCapabilities = wire.Capabilities(mysql.CLIENT_LONG_PASSWORD | mysql.CLIENT_LONG_FLAG | mysql.CLIENT_PROTOCOL_41 |
		mysql.CLIENT_TRANSACTIONS | mysql.CLIENT_SECURE_CONNECTION | mysql.CLIENT_PLUGIN_AUTH | mysql.CLIENT_CONNECT_ATTRS | mysql.CLIENT_CONNECT_WITH_DB)
)

// Credential is what a client's login proves. It exists only in the memory of its connection.
type Credential struct {
	Plugin string
	// Digest is the plugin's unsalted hash of the password, which answers a challenge. It is empty for an empty password.
	Digest []byte
	// RequestPassword serves a source that has not cached the account. It is nil once the client's login has ended.
	RequestPassword func() (string, error)
}

func (c Credential) computeScramble(plugin string, nonce []byte) []byte {
	var mask []byte
	switch {
	case len(c.Digest) == 0 || plugin != c.Plugin:
		return nil
	case plugin == accounts.NativePlugin:
		stored := sha1.Sum(c.Digest)
		mask = new(sha1.Sum(slices.Concat(nonce, stored[:])))[:]
	default:
		stored := sha256.Sum256(c.Digest)
		mask = new(sha256.Sum256(slices.Concat(stored[:], nonce)))[:]
	}
	subtle.XORBytes(mask, mask, c.Digest)
	return mask
}

// dialSource logs in from a digest, which no client library can do.
func dialSource(ctx context.Context, route *Route, login *Login, nodeAddress string) (*sourceConn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", route.SourceAddress)
	if err != nil {
		return nil, err
	}
	conn := &sourceConn{socket: socket, address: route.SourceAddress, writer: wire.NewWriter(socket)}
	conn.reader, conn.changedVariables = wire.NewReader(socket), map[string]string{}
	defer context.AfterFunc(ctx, conn.close)()
	var nonce []byte
	var tlsConfig *tls.Config
	greeting, err := conn.readPacket()
	if err == nil {
		nonce, err = conn.decodeGreeting(greeting, login.Capabilities)
	}
	if err == nil && route.SelectSourceTLS != nil {
		tlsConfig, err = route.SelectSourceTLS(greeting)
	}
	if err == nil {
		err = conn.sendLogin(tlsConfig, login, nonce, nodeAddress)
	}
	if err == nil {
		err = conn.authenticate(login.Credential, nonce)
	}
	if err != nil {
		conn.close()
		return nil, err
	}
	return conn, nil
}

func (c *sourceConn) decodeGreeting(payload []byte, requested wire.Capabilities) (nonce []byte, err error) {
	version, fields, _ := bytes.Cut(payload[1:], []byte{0})
	decoder := wire.NewDecoder(fields)
	c.isTransload, c.id = strings.Contains(strings.ToLower(string(version)), "transload"), uint32(decoder.ReadUint(4))
	nonce = bytes.Clone(decoder.ReadBytes(8))
	decoder.ReadBytes(1)
	offered := wire.Capabilities(decoder.ReadUint(2))
	decoder.ReadBytes(3) // collation and status
	offered |= wire.Capabilities(decoder.ReadUint(2) << 16)
	decoder.ReadBytes(11)
	nonce = append(nonce, decoder.ReadBytes(12)...)
	c.capabilities = ownCapabilities | requested&relayedCapabilities | offered&wire.Capabilities(mysql.CLIENT_SESSION_TRACK)
	c.relaysChanges = requested.Has(mysql.CLIENT_SESSION_TRACK)
	if missing := c.capabilities &^ offered; missing != 0 {
		return nil, fmt.Errorf("the source lacks the protocol capabilities %#x", missing)
	}
	return nonce, decoder.Err()
}

func (c *sourceConn) sendLogin(tlsConfig *tls.Config, login *Login, nonce []byte, nodeAddress string) error {
	if tlsConfig != nil {
		c.capabilities |= wire.Capabilities(mysql.CLIENT_SSL)
	}
	payload := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(c.capabilities)), maxPacketSize)
	payload = append(append(payload, byte(min(login.Collation, math.MaxUint8))), make([]byte, 23)...)
	c.writer.Sequence = 1
	if tlsConfig != nil {
		if err := c.sendPacket(payload); err != nil {
			return err
		}
		encrypted := tls.Client(c.socket, tlsConfig)
		c.reader, c.writer = wire.NewReader(encrypted), wire.NewWriter(encrypted)
		c.writer.Sequence = 2
	}
	payload = wire.AppendString(append(payload, login.User+"\x00"...), login.Credential.computeScramble(login.Credential.Plugin, nonce))
	payload = append(payload, login.Database+"\x00"+login.Credential.Plugin+"\x00"...)
	var attributes []byte
	for _, text := range []string{NodeAttribute, nodeAddress, "transload_client", login.Host} {
		attributes = wire.AppendString(attributes, text)
	}
	return c.sendPacket(wire.AppendString(payload, attributes))
}

// selectExtendedCollation applies a collation of COM_CHANGE_USER that exceeds the one byte of a handshake. All of those belong to
// utf8mb4. A source that does not know the collation ignores it, as it would at login.
func (c *sourceConn) selectExtendedCollation(ctx context.Context, collation catalog.Collation) error {
	if collation <= math.MaxUint8 || !collation.IsSupported() {
		return nil
	}
	if err := executeStatements(ctx, c, "SET NAMES utf8mb4 COLLATE "+collation.Name()); !sqlerror.HasNumber(err, sqlerror.UnknownCollation) {
		return err
	}
	return nil
}

func (c *sourceConn) authenticate(credential Credential, nonce []byte) error {
	var password string
	for {
		payload, err := c.readPacket()
		var response []byte
		switch {
		case err != nil || payload[0] == mysql.OK_HEADER:
			return err
		case payload[0] == mysql.EOF_HEADER:
			plugin, challenge, _ := bytes.Cut(payload[1:], []byte{0})
			nonce = bytes.Clone(bytes.TrimSuffix(challenge, []byte{0}))
			response = credential.computeScramble(string(plugin), nonce)
		case bytes.Equal(payload, []byte{mysql.MORE_DATE_HEADER, mysql.CACHE_SHA2_FAST_AUTH}):
			continue
		case !bytes.Equal(payload, []byte{mysql.MORE_DATE_HEADER, mysql.CACHE_SHA2_FULL_AUTH}):
			response, err = encryptPassword(password, nonce, payload[1:])
		case credential.RequestPassword == nil:
			err = errors.New("the source no longer caches the account, and the node does not keep its password")
		default:
			const publicKeyRequest = 2
			password, err = credential.RequestPassword()
			if response = []byte{publicKeyRequest}; c.capabilities.Has(mysql.CLIENT_SSL) {
				response = []byte(password + "\x00")
			}
		}
		if c.writer.Sequence = c.reader.Sequence + 1; err == nil {
			err = c.sendPacket(response)
		}
		if err != nil {
			return err
		}
	}
}

func encryptPassword(password string, nonce, encodedKey []byte) ([]byte, error) {
	if block, _ := pem.Decode(encodedKey); block != nil && len(nonce) > 0 {
		parsed, _ := x509.ParsePKIXPublicKey(block.Bytes)
		if key, isRSA := parsed.(*rsa.PublicKey); isRSA {
			return mysql.EncryptPassword(password, nonce, key)
		}
	}
	return nil, errors.New("the source sent an authentication message that is not an RSA public key")
}
