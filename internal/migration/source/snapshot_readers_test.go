package source

import (
	"testing"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/packet"
	"github.com/stretchr/testify/require"
)

// The snapshot of a busy Transload source keeps only some of its readers.
func TestEachRemainingReaderHasOneUser(t *testing.T) {
	var readers []*Conn
	for index := range 6 {
		readers = append(readers, &Conn{client: &client.Conn{Conn: &packet.Conn{}}})
		if index >= 3 {
			readers[index].client.Conn.Conn = newCompressedSocket(nil)
		}
	}
	for mask := range 1 << len(readers) {
		require.Len(t, pairReaders(readers), 3)
		var remaining []*Conn
		expected, actual := map[*Conn]int{}, map[*Conn]int{}
		for index, reader := range readers {
			if mask>>index&1 == 1 {
				remaining, expected[reader] = append(remaining, reader), 1
			}
		}
		for _, conn := range pairReaders(remaining) {
			if actual[conn]++; conn.compressedConnection != nil {
				actual[conn.compressedConnection]++
			}
		}
		require.Equal(t, expected, actual, "mask %b", mask)
	}
}
