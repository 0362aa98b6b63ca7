package source

import (
	"bufio"
	"bytes"
	"net"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/mysql/wire"
)

// peekedSocket repeats the bytes that peekGreeting has read.
type peekedSocket struct {
	net.Conn
	pending []byte
}

func (s *peekedSocket) Read(buffer []byte) (int, error) {
	if len(s.pending) == 0 {
		return s.Conn.Read(buffer)
	}
	count := copy(buffer, s.pending)
	s.pending = s.pending[count:]
	return count, nil
}

// peekGreeting returns the start of the first packet's payload, and a socket that still has it. The next read repeats any failure.
func peekGreeting(socket net.Conn) (greeting []byte, _ net.Conn) {
	reader := bufio.NewReader(socket)
	if header, err := reader.Peek(packetHeaderSize); err == nil {
		packet, _ := reader.Peek(min(packetHeaderSize+int(mysql.FixedLengthInt(header[:sequenceOffset])), reader.Size()))
		greeting = packet[packetHeaderSize:]
	}
	pending, _ := reader.Peek(reader.Buffered())
	return greeting, &peekedSocket{socket, pending}
}

// offersUsableTLS is false for an error packet, and for a version whose builds mostly lack TLS 1.2.
func offersUsableTLS(greeting []byte) bool {
	const capabilitiesOffset = 13 // They follow the connection ID, a part of the nonce and a filler.
	fields, isGreeting := bytes.CutPrefix(greeting, []byte{mysql.ClassicProtocolVersion})
	version, fields, _ := bytes.Cut(fields, []byte{0})
	decoder := wire.NewDecoder(fields)
	decoder.ReadBytes(capabilitiesOffset)
	return isGreeting && wire.Capabilities(decoder.ReadUint(2)).Has(mysql.CLIENT_SSL) && !profile.ForServer(string(version)).LacksModernTLS
}
