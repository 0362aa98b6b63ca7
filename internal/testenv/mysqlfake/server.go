// Package mysqlfake makes a Transload server pass for MySQL, for in-process tests of the steps that only a MySQL source needs.
// It relays each connection, announces another version, and replaces the statements that only MySQL has. Rows, GTIDs, the binlog and
// super_read_only are those of the real server. It shows which statements a client sends and how it reacts, not what MySQL would do.
package mysqlfake

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/lexer"
)

const maxPacketSize = 1 << 30

// Handler returns the SQL that the real server executes in place of a statement. match has the groups of the pattern.
// It runs under the lock of state.
type Handler func(state *State, match []string) string

type rule struct {
	pattern *regexp.Regexp
	handler Handler
}

func newRule(pattern string, handler Handler) *rule {
	return &rule{regexp.MustCompile("(?s)" + pattern), handler}
}

// Server is safe for concurrent use.
type Server struct {
	Address string

	mutex      sync.Mutex
	state      State
	rules      []*rule
	statements []string
	// binlogEvents is nil until ServeBinlog.
	binlogEvents []byte
}

// Start returns a MySQL 8.4 in front of the Transload server at targetAddress. It stops when the test ends.
func Start(t testing.TB, targetAddress string) *Server {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &Server{Address: listener.Addr().String(), rules: slices.Clone(defaultRules)}
	s.state = State{Version: "8.4.2", Variables: maps.Clone(defaultVariables), Channels: map[string]*Channel{}, ReadOnlyDatabases: map[string]bool{}}
	var running sync.WaitGroup
	running.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			running.Go(func() { s.relayConnection(t.Context(), client, targetAddress) })
		}
	})
	t.Cleanup(func() {
		listener.Close()
		running.Wait()
	})
	return s
}

// Handle replaces the statements that match pattern until remove is called. A later rule takes precedence.
func (s *Server) Handle(pattern string, handler Handler) (remove func()) {
	added := newRule(pattern, handler)
	s.UseState(func(*State) { s.rules = append(s.rules, added) })
	return func() {
		s.UseState(func(*State) { s.rules = slices.DeleteFunc(s.rules, func(other *rule) bool { return other == added }) })
	}
}

// UseState calls use, which may change the state, between two statements.
func (s *Server) UseState(use func(*State)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	use(&s.state)
}

// ListStatements returns the first match of pattern in each statement so far, in the order of their arrival.
func (s *Server) ListStatements(pattern string) (matches []string) {
	compiled := regexp.MustCompile(pattern)
	s.UseState(func(*State) {
		for _, statement := range s.statements {
			if match := compiled.FindString(statement); match != "" {
				matches = append(matches, match)
			}
		}
	})
	return matches
}

func (s *Server) replaceStatement(statement string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statement = strings.TrimSpace(statement)
	s.statements = append(s.statements, statement)
	for _, rule := range slices.Backward(s.rules) {
		if match := rule.pattern.FindStringSubmatch(statement); match != nil {
			return rule.handler(&s.state, match)
		}
	}
	return strings.ReplaceAll(s.state.replaceVariables(statement), "JSON_STORAGE_SIZE(", "LENGTH(")
}

func (s *Server) relayConnection(ctx context.Context, client net.Conn, targetAddress string) {
	defer client.Close()
	target, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	defer target.Close()
	defer context.AfterFunc(ctx, func() { target.Close() })()
	// The server sends nothing more until the client responds, so the reader buffers no later packet.
	greeting, err := wire.NewReader(target).ReadPacket(maxPacketSize)
	if err != nil || sendPacket(wire.NewWriter(client), 0, s.replaceGreeting(greeting)) != nil {
		return
	}
	go func() {
		defer client.Close()
		_, _ = io.Copy(client, target) // Either side notices the end of its connection.
	}()
	var prepared preparedQuery
	for reader, writer := wire.NewReader(client), wire.NewWriter(target); ; {
		payload, err := reader.ReadPacket(maxPacketSize)
		if isCommand := reader.Sequence == 0 && len(payload) > 0; isCommand && payload[0] == mysql.COM_QUERY {
			payload = append([]byte{mysql.COM_QUERY}, s.replaceStatement(prepared.resolve(string(payload[1:])))...)
		} else if isCommand && s.sendBinlog(wire.NewWriter(client), payload) {
			continue
		}
		if err != nil || sendPacket(writer, reader.Sequence, payload) != nil {
			return
		}
	}
}

// preparedQuery is the text that a session of the migration has assigned for its next EXECUTE.
type preparedQuery struct{ text string }

// resolve returns the statement to run for command, so that the rules see a prepared query as a direct one.
func (p *preparedQuery) resolve(command string) string {
	if literal, isAssignment := strings.CutPrefix(command, "SET @transload_query = _binary "); isAssignment {
		p.text = lexer.NewCursor(literal, lexer.Mode{}).Token.Unquote(lexer.Mode{})
		return "DO 0"
	} else if strings.HasPrefix(command, "PREPARE transload_query") || strings.HasSuffix(command, "= @transload_timeout") {
		return "DO 0"
	} else if command == "EXECUTE transload_query" {
		return p.text
	}
	return command
}

func sendPacket(writer *wire.Writer, sequence uint8, payload []byte) error {
	writer.Sequence = sequence
	if err := writer.WritePacket(payload); err != nil {
		return err
	}
	return writer.Flush()
}

// replaceGreeting also withdraws TLS, which would hide the statements.
func (s *Server) replaceGreeting(greeting []byte) (replaced []byte) {
	const capabilitiesOffset = 13
	_, rest, isGreeting := bytes.Cut(greeting, []byte{0})
	if !isGreeting || greeting[0] == mysql.ERR_HEADER {
		return greeting
	}
	capabilities := rest[capabilitiesOffset:]
	binary.LittleEndian.PutUint16(capabilities, binary.LittleEndian.Uint16(capabilities)&^uint16(mysql.CLIENT_SSL))
	s.UseState(func(state *State) { replaced = slices.Concat(greeting[:1], []byte(state.Version+"\x00"), rest) })
	return replaced
}
