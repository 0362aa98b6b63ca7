package binlog

import (
	"cmp"
	"strings"
)

// Position is the start of an event in a server's binlog. Offset 0 stands for the first one of File.
type Position struct {
	File   string `json:"file"`
	Offset uint64 `json:"offset"`
}

// Compare orders two positions in files with the same base name. The number of a file can outgrow its six digits.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(len(p.File), len(other.File)), strings.Compare(p.File, other.File), cmp.Compare(p.Offset, other.Offset))
}

// Origin describes the start of a stream. A request by GTID set starts at the beginning of the newest file before which nothing is missing.
type Origin struct {
	// ServerID is that of the server that sends the stream.
	ServerID uint32
	// Start is in the first file of the stream.
	Start Position
}
