package transport

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
)

// The server sends a challenge, the client a greeting, and the server a handshakeResult.
// Each side proves that it knows the secret, over both nonces. The client proves
// it first, so an unauthenticated client learns nothing about the secret.
const (
	protocolVersion      = 1
	maximumHandshakeSize = 4 << 10
)

// ErrRejected means that the peer was reached, and does not accept the stream or lacks its service.
var ErrRejected = errors.New("refused")

// Hello says who opens a stream, and what for.
type Hello struct {
	Service string `json:"service"`
	// ClusterID is empty if the client has not joined a cluster.
	ClusterID   string `json:"cluster_id,omitempty"`
	From        uint64 `json:"from,omitempty"`
	FromAddress string `json:"from_address,omitempty"`
	// Incarnation distinguishes the copies of the data directory of From. A later one has a higher number.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// EntryFormatVersion is the newest log entry format that the client applies.
	EntryFormatVersion uint64 `json:"entry_format_version,omitempty"`
	// FunctionsVersion is logentry.NewestFunctionsVersion of the client.
	FunctionsVersion int `json:"functions_version,omitempty"`
	// To is the Raft id that the client expects, or zero for any.
	To uint64 `json:"to,omitempty"`
}

type challenge struct {
	Version int    `json:"version"`
	Nonce   string `json:"nonce"`
}

type greeting struct {
	Hello json.RawMessage `json:"hello"`
	Nonce string          `json:"nonce"`
	Proof []byte          `json:"proof"`
}

type handshakeResult struct {
	Rejection string `json:"refusal,omitempty"`
	Proof     []byte `json:"proof,omitempty"`
}

func (t *Transport) computeProof(side string, sent challenge, received greeting) []byte {
	secret := t.options.Secret
	if t.options.TLS != nil {
		secret = "" // The certificates authenticate both sides.
	}
	mac := hmac.New(sha256.New, []byte(secret))
	_, _ = fmt.Fprintf(mac, "%s %q %q %s", side, sent.Nonce, received.Nonce, received.Hello)
	return mac.Sum(nil)
}

func (t *Transport) runClientHandshake(connection net.Conn, hello Hello) error {
	received, err := readBoundedJSON[challenge](connection, maximumHandshakeSize)
	if err != nil {
		return fmt.Errorf("read the handshake (is this a peer port with the same TLS setting?): %w", err)
	}
	if received.Version != protocolVersion {
		return fmt.Errorf("peer protocol version %d, expected %d", received.Version, protocolVersion)
	}
	sent := greeting{Nonce: rand.Text()}
	if sent.Hello, err = json.Marshal(hello); err != nil {
		return err
	}
	sent.Proof = t.computeProof("client", received, sent)
	if err := WriteJSON(connection, sent); err != nil {
		return err
	}
	result, err := readBoundedJSON[handshakeResult](connection, maximumHandshakeSize)
	switch {
	case err != nil:
		return err
	case result.Rejection != "":
		return fmt.Errorf("%w: %s", ErrRejected, result.Rejection)
	case !hmac.Equal(result.Proof, t.computeProof("server", received, sent)):
		return errors.New("the peer does not know the cluster secret")
	}
	return nil
}

func (t *Transport) runServerHandshake(connection net.Conn) (hello Hello, handler Handler, err error) {
	sent := challenge{Version: protocolVersion, Nonce: rand.Text()}
	if err := WriteJSON(connection, sent); err != nil {
		return hello, nil, err
	}
	received, err := readBoundedJSON[greeting](connection, maximumHandshakeSize)
	if err != nil {
		return hello, nil, err
	}
	if !hmac.Equal(received.Proof, t.computeProof("client", sent, received)) {
		err = errors.New("the cluster secret differs")
	} else if err = json.Unmarshal(received.Hello, &hello); err == nil {
		handler, err = t.findHandler(hello)
	}
	if err != nil {
		_ = WriteJSON(connection, handshakeResult{Rejection: err.Error()})
		return hello, nil, err
	}
	return hello, handler, WriteJSON(connection, handshakeResult{Proof: t.computeProof("server", sent, received)})
}
