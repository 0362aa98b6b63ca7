package node

import (
	"fmt"
	"math"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/node/archive"
)

// listThrottles returns every limit that this node applies at present.
func (n *node) listThrottles(status consensus.Status, migrationStatus migration.Status) (throttles []admin.Throttle) {
	addIf := func(applies bool, target admin.ThrottleTarget, format string, arguments ...any) {
		if applies {
			throttles = append(throttles, admin.Throttle{Target: target, Cause: fmt.Sprintf(format, arguments...)})
		}
	}
	addIf(status.IsDelayingProposals, admin.ThrottleCommits, "the leader and a quorum have yet to apply earlier ones")
	addIf(status.IsDelayingFiles, admin.ThrottleBulkFiles, "a quorum has yet to compact earlier ones")
	if epoch, err := n.pipeline.Epoch(); err == nil {
		limit, delay := epoch.GetClientLimit(), epoch.GetWriterDelay()
		addIf(limit != rate.Inf, admin.ThrottleCommits, "a rollback allows %.0f a second until the old source has caught up", limit)
		addIf(delay > 0, admin.ThrottleTableWrites, "a schema change delays each changed row of its table by %s until it has caught up", delay)
	}
	if sqlServer := n.sqlServer.Load(); sqlServer != nil {
		const format = "the processors are saturated, and %d are waiting"
		queued := sqlServer.MeasureQueues()
		addIf(queued.LoginCount > 0, admin.ThrottleLogins, format, queued.LoginCount)
		addIf(queued.TransactionCount > 0, admin.ThrottleTransactions, format, queued.TransactionCount)
		addIf(queued.StatementCount > 0, admin.ThrottleStatements, format, queued.StatementCount)
	}
	addIf(migrationStatus.SourceThrottle != nil, admin.ThrottleSourceReads, "their number is limited to protect the latency of the source's application")
	addIf(migrationStatus.MaxBytesPerSecond > 0 && migrationStatus.Load != nil, admin.ThrottleSourceReads, "--max-rate is %d bytes a second", migrationStatus.MaxBytesPerSecond)
	return throttles
}

// listPins returns what this node keeps for a member, a backup or a reader of the binlog.
func (n *node) listPins(status consensus.Status, binlogLimitBytes int64) (pins []admin.Pin) {
	for _, pin := range status.LogPins {
		pins = append(pins, admin.Pin{Resource: admin.PinnedRaftLog, Cause: describeLogPin(pin), Bytes: pin.Bytes, LimitBytes: pin.LimitBytes})
	}
	for _, pin := range n.listBinlogPins() {
		pins = append(pins, admin.Pin{
			Resource: admin.PinnedBinlog, Cause: fmt.Sprintf("%s may need GTID number %d and later ones", pin.reader, pin.firstNumber),
			Bytes: n.binlog.MeasureBytesFrom(pin.firstNumber), LimitBytes: binlogLimitBytes,
		})
	}
	for _, address := range n.consensus.ListCheckpointReceivers() {
		pins = append(pins, admin.Pin{Resource: admin.PinnedCheckpoint, Cause: "the member with the peer address " + address + " receives it as a snapshot"})
	}
	// The exporter is set before the archive.
	if n.archive.Load() != nil && n.exporter.HasCheckpoint() {
		pins = append(pins, admin.Pin{Resource: admin.PinnedCheckpoint, Cause: "a backup is running"})
	}
	return pins
}

func describeLogPin(pin consensus.LogPin) string {
	switch {
	case pin.IsReleased:
		return pin.SQLAddress + " will need a delta after its snapshot, because the log that it has not stored has exceeded the limit"
	case pin.IsForSnapshot && pin.IsReachable:
		return pin.SQLAddress + " catches up from a snapshot"
	case pin.IsForSnapshot:
		return pin.SQLAddress + " is unreachable, and was catching up from a snapshot"
	case pin.IsReachable:
		return pin.SQLAddress + " is behind"
	default:
		return pin.SQLAddress + " is unreachable"
	}
}

// binlogPin keeps the transactions from the GTID number firstNumber on beyond their retention, within the size limit.
type binlogPin struct {
	reader      string
	firstNumber uint64
}

// listBinlogPins returns nothing until the state is open.
func (n *node) listBinlogPins() (pins []binlogPin) {
	if n.archive.Load() == nil {
		return nil
	}
	applied := n.machine.State()
	for _, pin := range []binlogPin{
		{"the archive", archive.GetFirstUnshippedNumber(applied)},
		{"until `transload migrate finish`, the old source", reverse.GetFirstRequiredNumber(applied)},
	} {
		if pin.firstNumber != math.MaxUint64 {
			pins = append(pins, pin)
		}
	}
	return pins
}

// getFirstRequiredBinlogNumber keeps the whole binlog until the state is open.
func (n *node) getFirstRequiredBinlogNumber() (number uint64) {
	if n.archive.Load() == nil {
		return 0
	}
	number = math.MaxUint64
	for _, pin := range n.listBinlogPins() {
		number = min(number, pin.firstNumber)
	}
	return number
}

// measureRequiredFreeBytes returns the free space below which writes are refused, or the binlog's default limit purges pinned files.
func (n *node) measureRequiredFreeBytes() int64 {
	requiredBytes := n.disk.GetStatus().RequiredBytes
	if n.BinlogMaxSize == 0 {
		requiredBytes = max(requiredBytes, n.binlog.MeasureBytesFrom(n.getFirstRequiredBinlogNumber()))
	}
	return requiredBytes
}
