package source

import (
	"context"
	"fmt"
	"strconv"

	"github.com/transload/transload/internal/mysql/binlog"
)

const (
	errorBinlogDisabled = 1381
	// encryptionHeaderSize counts in the size of an encrypted file, and not in its offsets.
	encryptionHeaderSize = 512
)

// ListBinlogFileEnds returns the files in order, or none if the source has no binlog.
func (c *Conn) ListBinlogFileEnds(ctx context.Context) (fileEnds []binlog.Position, err error) {
	rows, err := c.Query(ctx, "SHOW BINARY LOGS")
	if GetErrorNumber(err) == errorBinlogDisabled {
		return nil, nil
	}
	for _, row := range rows {
		size, err := strconv.ParseUint(row[1], 10, 64)
		if err != nil {
			return nil, fmt.Errorf("parse the size of binlog file %s: %w", row[0], err)
		}
		if len(row) > 2 && row[2] == "Yes" {
			size -= encryptionHeaderSize
		}
		fileEnds = append(fileEnds, binlog.Position{File: row[0], Offset: size})
	}
	return fileEnds, err
}
