package node

import (
	"fmt"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/store/storage"
)

const (
	minimumOpenFileLimit = 1000
	// maximumReservedFileCount is for the log, the binlog, peers, the source and temporary files.
	maximumReservedFileCount = 2048
)

// fitOpenFileLimit lowers MaxConnections, as MySQL does, so that clients cannot take the descriptors that storage needs.
// A forwarded session needs none, because those of a follower share one socket.
func (n *node) fitOpenFileLimit() error {
	limit := diskfile.GetOpenFileLimit()
	if limit < minimumOpenFileLimit {
		return fmt.Errorf("the limit on open files (RLIMIT_NOFILE) is %d, expected at least %d; raise it with `ulimit -n` or systemd's LimitNOFILE",
			limit, minimumOpenFileLimit)
	}
	n.maxSockets = limit - storage.GetFileCacheSize() - min(limit/4, maximumReservedFileCount)
	if n.maxSockets < n.MaxConnections {
		n.MaxConnections = n.maxSockets
		n.Logger.Warn("RLIMIT_NOFILE lowers --max-connections", "limit", limit, "max_connections", n.MaxConnections)
	}
	return nil
}
