package source

import (
	"bytes"
	"io"
	"net"

	"github.com/go-mysql-org/go-mysql/mysql"
)

// nonceSocket removes the terminator from the nonce of a request to switch to a SHA-256 plugin. Without TLS, the client library
// would mask a password of 20 or more bytes with that terminator too.
type nonceSocket struct {
	net.Conn
	// packetCount is the number of packets that were inspected, and pending is the unread part of the last one.
	packetCount int
	pending     []byte
}

func (s *nonceSocket) Read(buffer []byte) (int, error) {
	// The request follows the greeting.
	const inspectedPacketCount, nonceSize, maximumPacketSize = 2, 20, 1 << 10
	if len(s.pending) == 0 {
		if s.packetCount == inspectedPacketCount {
			return s.Conn.Read(buffer)
		}
		s.packetCount++
		packet := make([]byte, packetHeaderSize, packetHeaderSize+maximumPacketSize)
		if _, err := io.ReadFull(s.Conn, packet); err != nil {
			return 0, err
		}
		if size := mysql.FixedLengthInt(packet[:sequenceOffset]); size > maximumPacketSize {
			s.packetCount = inspectedPacketCount
		} else {
			packet = packet[:packetHeaderSize+size]
		}
		if _, err := io.ReadFull(s.Conn, packet[packetHeaderSize:]); err != nil {
			return 0, err
		}
		for _, plugin := range []string{mysql.AUTH_CACHING_SHA2_PASSWORD, mysql.AUTH_SHA256_PASSWORD} {
			if nonce, isRequest := bytes.CutPrefix(packet[packetHeaderSize:], []byte("\xfe"+plugin+"\x00")); isRequest && len(nonce) == nonceSize+1 {
				packet = packet[:len(packet)-1]
				packet[0]--
			}
		}
		s.pending = packet
	}
	count := copy(buffer, s.pending)
	s.pending = s.pending[count:]
	return count, nil
}
