package proxy

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
)

const (
	okPayload  = "\x00\x00\x00\x02\x00\x00\x00"
	eofPayload = "\xfe\x00\x00\x02\x00"
)

var columnPayload = "\x03def\x00\x00\x00\x00\x00\x0c" + strings.Repeat("\x00", 12)

type loginResponse struct {
	step     string
	payloads []string
}

// loginResponses has the packets that a source with all capabilities sends at each step of connectToSource.
var loginResponses = []loginResponse{
	{"greeting", []string{"\x0a8.4.0\x00" + strings.Repeat("\xff", 43)}},
	{"authentication", []string{okPayload}},
	{"account query", []string{"\x03", columnPayload, columnPayload, columnPayload, eofPayload, "\x05app@%\x04shop\x04uuid", eofPayload}},
	{"session tracking", []string{okPayload}},
}

// startMockSource returns the address of a server that closes its connection after it has sent responses.
func startMockSource(t *testing.T, responses []loginResponse) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		defer socket.Close()
		reader, writer := wire.NewReader(socket), wire.NewWriter(socket)
		for _, response := range responses {
			for _, payload := range response.payloads {
				_ = writer.WritePacket([]byte(payload))
			}
			_ = writer.Flush()
			_, _ = reader.ReadPacket(maxPacketSize)
			writer.Sequence = reader.Sequence + 1
		}
	}()
	return listener.Addr().String()
}

type fixedRouteMigration struct {
	Migration
	route *Route
}

func (m fixedRouteMigration) GetProxyRoute() *Route { return m.route }

func TestLoginThatLosesTheSourceIsRefused(t *testing.T) {
	openSession := func(t *testing.T, responseCount int) (*Session, error) {
		route := &Route{IsEnabled: true, Side: Source, SourceAddress: startMockSource(t, loginResponses[:responseCount])}
		config := Config{Migration: fixedRouteMigration{route: route}, ReadIndex: func(context.Context) error { return nil }}
		return New(config).Open(t.Context(), nil, Login{CheckAccount: func(accounts.Name) error { return nil }})
	}
	for index, response := range loginResponses {
		t.Run(response.step, func(t *testing.T) {
			_, err := openSession(t, index)
			require.True(t, sqlerror.HasNumber(err, sqlerror.OptionPrevents), "expected error %d, got: %v", sqlerror.OptionPrevents, err)
		})
	}
	session, err := openSession(t, len(loginResponses))
	require.NoError(t, err)
	session.Close()
}

func TestLoginOfAnAccountUnknownToTheSourceNamesTheCause(t *testing.T) {
	rejection := loginResponse{"authentication", []string{"\xff\xf4\x05#HY000Plugin 'mysql_native_password' is not loaded"}}
	route := &Route{IsEnabled: true, Side: Source, SourceAddress: startMockSource(t, []loginResponse{loginResponses[0], rejection})}
	_, err := New(Config{Migration: fixedRouteMigration{route: route}}).connectToSource(t.Context(), &Login{})
	require.ErrorContains(t, err, "the source sees the address of the node")
}
