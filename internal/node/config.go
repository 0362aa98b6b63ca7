// Package node assembles one Transload server from its subsystems.
package node

import (
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/transport"
)

// Config configures Run.
type Config struct {
	DataDirectory string
	// SQLListenAddress is bound, and Consensus.SQLAddress is what other nodes tell clients.
	SQLListenAddress string
	// HTTPListenAddress is empty for no health checks, metrics and status page.
	HTTPListenAddress string
	// Consensus lacks Directory, LogCacheBytes and Logger, which Run sets.
	Consensus consensus.Config
	// SQLCertificate is offered to SQL clients. If it is nil, they get that of Consensus.TLS, or else a self-signed one.
	SQLCertificate *transport.CertificateFiles
	// Password becomes root's when the cluster is new. If it is empty then, one is generated.
	Password     string
	PagePassword string
	// EncryptionKey is that of the archive, and of the input of Restore. It may be nil.
	EncryptionKey *objectstore.Key

	MemoryBudget       int64
	BinlogRetention    time.Duration
	BinlogMaxSize      int64
	MaxConnections     int
	SlowQueryThreshold time.Duration
	// SlowQueryLogPath is empty to write no slow query log.
	SlowQueryLogPath string
	// AuditLogPath is empty to write no audit log, which is the default because it takes up to 1.1 GiB, and a write for each login.
	// Set it where changes must be attributable. See journal/audit-log.md.
	AuditLogPath string
	// ScrubBytesPerSecond limits the background verification of stored data. Zero selects the default.
	ScrubBytesPerSecond int64

	Version string
	Logger  *slog.Logger
}

// HasCluster reports whether the node of dataDirectory, which may be running, has founded or joined a cluster.
func HasCluster(dataDirectory string) bool {
	return consensus.HasCluster(consensus.Config{FS: vfs.Default, Directory: filepath.Join(dataDirectory, consensusDirectory)})
}

// The subdirectories of DataDirectory.
const (
	consensusDirectory = "raft"
	stateDirectory     = "state"
	binlogDirectory    = "binlog"
	backupDirectory    = "backup"
	// spillDirectory holds the temporary files of queries, and is emptied at start.
	spillDirectory = "spill"
	// restoreDirectory exists until a restore is complete.
	restoreDirectory = "restore"
)
