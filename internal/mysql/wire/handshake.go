package wire

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// Capabilities are the flags that the server and the client agree on in the handshake.
type Capabilities uint32

// Has reports whether flag, one of the constants mysql.CLIENT_*, is set.
func (c Capabilities) Has(flag uint32) bool { return uint32(c)&flag != 0 }

// ServerCapabilities are offered to every client, together with compression by zstd.
const ServerCapabilities = Capabilities(mysql.CLIENT_LONG_PASSWORD | mysql.CLIENT_FOUND_ROWS | mysql.CLIENT_LONG_FLAG |
	mysql.CLIENT_CONNECT_WITH_DB | mysql.CLIENT_LOCAL_FILES | mysql.CLIENT_PROTOCOL_41 | mysql.CLIENT_INTERACTIVE | mysql.CLIENT_IGNORE_SPACE |
	mysql.CLIENT_TRANSACTIONS | mysql.CLIENT_SECURE_CONNECTION | mysql.CLIENT_MULTI_STATEMENTS | mysql.CLIENT_MULTI_RESULTS |
	mysql.CLIENT_PS_MULTI_RESULTS | mysql.CLIENT_PLUGIN_AUTH | mysql.CLIENT_CONNECT_ATTRS | mysql.CLIENT_PLUGIN_AUTH_LENENC_CLIENT_DATA |
	mysql.CLIENT_CAN_HANDLE_EXPIRED_PASSWORDS | mysql.CLIENT_SSL | mysql.CLIENT_DEPRECATE_EOF | mysql.CLIENT_SESSION_TRACK)

const (
	protocolVersion  = 10
	nonceSize        = 20
	defaultCollation = 255 // utf8mb4_0900_ai_ci
	binaryCollation  = 63
	tlsRequestSize   = 32
	// maxAttributesSize bounds the connection attributes that a Login keeps.
	maxAttributesSize = 1024
)

// NewNonce returns a random authentication challenge. It is printable because some clients treat it as a C string.
func NewNonce() []byte { return []byte(rand.Text()[:nonceSize]) }

// Greeting is the first packet of a connection.
type Greeting struct {
	ServerVersion string
	ConnectionID  uint32
	Nonce         []byte
	Plugin        string
	// Drivers encode and escape their first statement by Collation and Status.
	Collation uint8
	Status    uint16
}

// Encode returns the payload.
func (g Greeting) Encode() []byte {
	payload := append(append([]byte{protocolVersion}, g.ServerVersion...), 0)
	payload = binary.LittleEndian.AppendUint32(payload, g.ConnectionID)
	payload = append(append(payload, g.Nonce[:8]...), 0)
	payload = append(binary.LittleEndian.AppendUint16(payload, uint16(ServerCapabilities&0xffff)), g.Collation)
	payload = binary.LittleEndian.AppendUint16(payload, g.Status)
	payload = append(binary.LittleEndian.AppendUint16(payload, uint16((uint32(ServerCapabilities)|mysql.CLIENT_ZSTD_COMPRESSION_ALGORITHM)>>16)), nonceSize+1)
	payload = append(payload, make([]byte, 10)...)
	payload = append(append(payload, g.Nonce[8:]...), 0)
	return append(append(payload, g.Plugin...), 0)
}

// Login is the content of a handshake response or of COM_CHANGE_USER.
type Login struct {
	Capabilities Capabilities
	Collation    uint16
	User         string
	Database     string
	Plugin       string
	Response     []byte
	// UsesCompression is not among Capabilities, because it concerns only the client's own connection and not one that serves it.
	UsesCompression bool
	// attributes are the encoded connection attributes of a handshake response.
	attributes string
}

// GetAttribute returns the value of a connection attribute, or "".
func (l Login) GetAttribute(name string) string {
	for decoder := NewDecoder([]byte(l.attributes)); decoder.Err() == nil; {
		if key, value := decoder.ReadString(), decoder.ReadString(); string(key) == name {
			return string(value)
		}
	}
	return ""
}

// IsTLSRequest reports whether the client's first packet asks to start TLS.
func IsTLSRequest(payload []byte) bool {
	return len(payload) == tlsRequestSize && Capabilities(binary.LittleEndian.Uint32(payload)).Has(mysql.CLIENT_SSL)
}

// DecodeLogin decodes a handshake response.
func DecodeLogin(payload []byte) (Login, error) {
	decoder := NewDecoder(payload)
	requested := Capabilities(decoder.ReadUint(4))
	login := Login{Capabilities: requested & ServerCapabilities, UsesCompression: requested.Has(mysql.CLIENT_ZSTD_COMPRESSION_ALGORITHM)}
	if !login.Capabilities.Has(mysql.CLIENT_PROTOCOL_41) || !login.Capabilities.Has(mysql.CLIENT_SECURE_CONNECTION) {
		return login, sqlerror.New(sqlerror.NotSupportedAuthMode, "Client does not support authentication protocol requested by server; consider upgrading MySQL client")
	}
	decoder.ReadBytes(4) // the client's packet limit
	login.Collation = uint16(decoder.ReadUint(1))
	decoder.ReadBytes(23)
	login.User = decoder.readTerminated()
	if login.Capabilities.Has(mysql.CLIENT_PLUGIN_AUTH_LENENC_CLIENT_DATA) {
		login.Response = bytes.Clone(decoder.ReadString())
	} else {
		login.Response = bytes.Clone(decoder.ReadBytes(decoder.ReadUint(1)))
	}
	if login.Capabilities.Has(mysql.CLIENT_CONNECT_WITH_DB) {
		login.Database = decoder.readTerminated()
	}
	if login.Capabilities.Has(mysql.CLIENT_PLUGIN_AUTH) {
		login.Plugin = decoder.readTerminated()
	}
	if decoder.Err() != nil {
		return login, sqlerror.New(sqlerror.HandshakeError, "Bad handshake")
	}
	if login.Capabilities.Has(mysql.CLIENT_CONNECT_ATTRS) {
		if attributes := decoder.ReadString(); len(attributes) <= maxAttributesSize {
			login.attributes = string(attributes)
		}
	}
	return login, nil
}

// DecodeChangeUser decodes the arguments of COM_CHANGE_USER on a connection that began with previous.
func DecodeChangeUser(arguments []byte, previous Login) (Login, error) {
	decoder := NewDecoder(arguments)
	login := Login{Capabilities: previous.Capabilities, Collation: previous.Collation, UsesCompression: previous.UsesCompression, User: decoder.readTerminated()}
	login.Response = bytes.Clone(decoder.ReadBytes(decoder.ReadUint(1)))
	login.Database = decoder.readTerminated()
	if len(decoder.data) > 0 {
		login.Collation = uint16(decoder.ReadUint(2))
		login.Plugin = decoder.readTerminated()
	}
	return login, decoder.Err()
}

// EncodeAuthSwitch returns the request to authenticate with another plugin.
func EncodeAuthSwitch(plugin string, nonce []byte) []byte {
	payload := append(append([]byte{mysql.EOF_HEADER}, plugin...), 0)
	return append(append(payload, nonce...), 0)
}
