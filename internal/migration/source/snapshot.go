package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// SnapshotOptions configures OpenSnapshot.
type SnapshotOptions struct {
	ConnectionCount int
	// Databases are those that will be read; empty means all.
	Databases []string
	// RejectPreparedXA requires that no XA transaction is prepared at the snapshot. Its GTID would be
	// in the set while its rows are neither in the snapshot nor later in the stream.
	RejectPreparedXA bool
	// NeedsLockedCopy, if set, selects the MyISAM and MEMORY tables that the snapshot must include; see lockedCopy.
	NeedsLockedCopy func(ddl.Name) bool
	// AdaptsCompression lets half of the connections be compressed counterparts of the others; see Conn.SelectTransport.
	AdaptsCompression bool
	// ReceiveBufferBytes bounds the memory of ReceivedTransactions.
	ReceiveBufferBytes int64
	// WaitsForBaseline may delay the snapshot until the health throttle has a baseline, so that reads need not stop for one.
	WaitsForBaseline bool
	// IsApproximate starts the transactions without delaying any write. They may then see later transactions than GTIDSet, and different ones.
	IsApproximate bool
	// Feed, if set, shows the DDL after the snapshot. The snapshot then opens a binlog connection only if Feed falls behind.
	Feed *Feed
	// UnwatchedUUID is a server whose transactions the source may apply without logging them. The caller detects their DDL.
	UnwatchedUUID [16]byte
}

// Snapshot is a set of connections whose transactions all see exactly the transactions of GTIDSet.
type Snapshot struct {
	GTIDSet     gtid.Set
	Connections []*Conn
	// HasSlowLink means that the source hashes any rows faster than it can send them.
	HasSlowLink bool

	config  Config
	options SnapshotOptions
	usage   *usage
	// readers are Connections and their compressed connections.
	readers        []*Conn
	watcher        *definitionWatcher
	releaseWatcher func()
	stopWatchdog   func()
	unsubscribe    func()
	// stopBaseline must be called before writers are delayed.
	stopBaseline func()
	lockedCopy   lockedCopy
	lockWaiters  lockWaiterCache
	// mayCompressBinlog means that the watcher's connection is plain only because the link seemed fast.
	mayCompressBinlog bool
	// incompleteTableIDs is a comma-separated list; see startAndListRebuilds.
	incompleteTableIDs string
}

// OpenSnapshot makes one attempt to open a snapshot. Writes on the source may wait for a few
// round trips, and none fails. The error IsTransient if the source was too busy.
func OpenSnapshot(ctx context.Context, config Config, options SnapshotOptions) (*Snapshot, error) {
	snapshot := &Snapshot{config: config, options: options, usage: getUsage(config)}
	if err := snapshot.open(ctx); err != nil {
		snapshot.Close()
		return nil, fmt.Errorf("open a snapshot of the source: %w", err)
	}
	return snapshot, nil
}

func (s *Snapshot) open(ctx context.Context) error {
	connector := startConnector(ctx, s.config, auxiliarySessionCount+1)
	defer connector.closeUnused()
	sampler, err := connector.connect(ctx)
	if err != nil {
		return err
	}
	defer sampler.Close()
	connectionLimit, err := sampler.ReadConnectionLimit(ctx)
	if err != nil {
		return err
	}
	// Each reader may need a guard session.
	s.options.ConnectionCount = max(1, min(s.options.ConnectionCount, (connectionLimit-OtherConnectionCount)/2))
	waitForBaseline := func() {}
	if s.stopBaseline = func() {}; !s.config.IgnoresHealth && sampler.Profile().HasActivityStatistics {
		waitForBaseline, s.stopBaseline = s.usage.startBaseline(ctx, sampler)
	}
	defer s.stopBaseline()
	linkRate, err := getLinkRate(ctx, s.config)
	if err != nil {
		return err
	}
	s.HasSlowLink = linkRate < slowLinkRate
	const minimumCompressedCount = 4
	count := s.options.ConnectionCount
	hasCompressedConnections := s.options.AdaptsCompression && s.config.Compression == CompressionAuto && !s.HasSlowLink && linkRate < fastLinkRate && count >= 2*minimumCompressedCount
	isCompressed, err := selectCompression(ctx, s.config, s.HasSlowLink || hasCompressedConnections)
	if err != nil {
		return err
	}
	if err := s.connectReaders(ctx, isCompressed, hasCompressedConnections && isCompressed); err != nil {
		return err
	}
	if s.options.WaitsForBaseline {
		waitForBaseline()
	}
	// The stream may receive the transactions after the snapshot before the watcher starts.
	subscription := s.options.Feed.subscribeWithBacklog()
	s.unsubscribe = subscription.unsubscribe
	if err := s.startReaders(ctx, connector); err != nil {
		return err
	}
	s.mayCompressBinlog = isCompressed && linkRate >= watcherCompressionThreshold && hasCompressedConnections && !s.usage.link.prefersCompression()
	isCompressed = isCompressed && !s.mayCompressBinlog
	if s.watcher, err = startDefinitionWatcher(ctx, s.config, s.GTIDSet, isCompressed, s.options, subscription); err == nil {
		s.releaseWatcher = s.watcher.retain()
	}
	return err
}

func (s *Snapshot) connectReaders(ctx context.Context, isCompressed, hasCompressedConnections bool) error {
	s.readers = make([]*Conn, s.options.ConnectionCount)
	err := runConcurrently(len(s.readers), func(i int) (err error) {
		if s.readers[i], err = connect(ctx, s.config, isCompressed && (!hasCompressedConnections || i >= (len(s.readers)+1)/2)); err != nil {
			return err
		}
		return s.readers[i].prepareReader(ctx)
	})
	if err == nil {
		s.Connections = pairReaders(s.readers)
	}
	return err
}

// ListReaders returns Connections and their compressed counterparts.
func (s *Snapshot) ListReaders() []*Conn { return s.readers }

// pairReaders makes a compressed reader the compressedConnection of an uncompressed one, as far as both kinds last. It returns
// the readers that no other refers to, since only one query at a time may use each.
func pairReaders(readers []*Conn) []*Conn {
	plain := slices.DeleteFunc(slices.Clone(readers), (*Conn).isCompressed)
	compressed := slices.DeleteFunc(slices.Clone(readers), func(reader *Conn) bool { return !reader.isCompressed() })
	for _, reader := range plain {
		if reader.compressedConnection = nil; len(compressed) > 0 {
			reader.compressedConnection, compressed = compressed[0], compressed[1:]
		}
	}
	return append(plain, compressed...)
}

func (c *Conn) formatIsolationSetup() string {
	return "SET SESSION " + c.profile.IsolationVariable + " = 'REPEATABLE-READ'" + c.profile.ReaderSetup
}

// prepareReader sets the isolation level, and makes the source send results in fewer system calls. A session cannot
// set net_buffer_length, but the buffer grows to its longest command, and MySQL ignores trailing spaces.
func (c *Conn) prepareReader(ctx context.Context) error {
	const maximumPaddingBytes = 64 << 10
	row, err := c.QueryRow(ctx, "SELECT @@max_allowed_packet", 1)
	if err != nil {
		return err
	}
	packetLimit, _ := strconv.Atoi(row[0]) // Zero means no padding.
	return c.Execute(ctx, c.formatIsolationSetup()+strings.Repeat(" ", min(maximumPaddingBytes, packetLimit/2)))
}

// startReaders starts a transaction on every reader, and sets GTIDSet.
func (s *Snapshot) startReaders(ctx context.Context, connector *connector) error {
	locker, err := connector.connect(ctx)
	if err != nil {
		return err
	}
	defer locker.Close()
	if locker.Profile().HasMetadataLocks {
		if s.stopWatchdog, err = startWatchdog(ctx, connector, append([]*Conn{locker}, s.readers...)); err != nil {
			return err
		}
	}
	starter := &snapshotStarter{Snapshot: s, connector: connector, locker: locker}
	err = s.startAndListRebuilds(ctx, func() error { return s.startWithLockedCopy(ctx, s.options.NeedsLockedCopy, starter.start) })
	if err != nil {
		return err
	}
	return s.executeOnReaders(ctx, "SAVEPOINT snapshot")
}

func (s *Snapshot) executeOnReaders(ctx context.Context, statements ...string) error {
	return runConcurrently(len(s.readers), func(i int) error { return s.readers[i].Execute(ctx, statements...) })
}

// maximumRenewalDelay is about the time that a new snapshot takes longer than a renewal.
const maximumRenewalDelay = 500 * time.Millisecond

// ShouldRenew reports whether Renew would be quick. It would wait for a watcher that is behind the source, whereas
// the watcher of a new snapshot receives the later binlog meanwhile, on a connection of its own.
func (s *Snapshot) ShouldRenew(ctx context.Context) bool {
	if !s.isRenewable() || (s.mayCompressBinlog && s.usage.link.prefersCompression()) {
		return false
	}
	executed, err := s.watcher.readExecuted(ctx)
	ctx, cancel := context.WithTimeout(ctx, maximumRenewalDelay)
	defer cancel()
	return err == nil && s.watcher.confirmNoStatement(ctx, executed) == nil
}

func (s *Snapshot) isRenewable() bool { return s.stopWatchdog != nil && s.lockedCopy.conn == nil }

// Renew moves s, on which no read may be running, to the source's current set, without locked copies. That takes a fraction of the
// time of OpenSnapshot. It returns the transactions after the previous set, after an error too. An error leaves s fit only for Close.
// Renew fails once DDL has run, since the watcher's history then belongs to the previous set.
func (s *Snapshot) Renew(ctx context.Context) (*ReceivedTransactions, error) {
	previousSet := s.GTIDSet
	var earlier transactionBuffer
	var earlierEnd gtid.Set
	s.watcher.useBuffer(func(buffer *transactionBuffer) { earlier, earlierEnd = buffer.takeAll(), s.watcher.seen.Clone() })
	err := s.restartReaders(ctx)
	s.watcher.useBuffer(func(buffer *transactionBuffer) {
		if err == nil && (!s.GTIDSet.ContainsSet(earlierEnd) || !buffer.movePrefix(s.GTIDSet, &earlier)) {
			err = fmt.Errorf("the snapshot's set %s is no prefix of the binlog: %w", s.GTIDSet, ErrRetry)
		}
	})
	return &ReceivedTransactions{gtidSet: previousSet, serverVersion: s.watcher.serverVersion, transactions: earlier.transactions}, err
}

func (s *Snapshot) restartReaders(ctx context.Context) error {
	if !s.isRenewable() {
		return fmt.Errorf("only a snapshot of InnoDB tables can be renewed: %w", ErrRetry)
	}
	connector := startConnector(ctx, s.config, auxiliarySessionCount)
	defer connector.closeUnused()
	if err := s.watcher.confirmNoStatement(ctx, s.GTIDSet); err != nil {
		return err
	}
	// Without their user-level locks, the readers are out of the previous watchdog's reach.
	if err := s.executeOnReaders(ctx, "ROLLBACK AND NO CHAIN NO RELEASE", "DO RELEASE_ALL_LOCKS()"); err != nil {
		return err
	}
	s.stopWatchdog()
	s.options.RejectPreparedXA, s.options.NeedsLockedCopy = false, nil
	if err := s.startReaders(ctx, connector); err != nil {
		return err
	}
	return s.watcher.confirmNoStatement(ctx, s.GTIDSet)
}

func runConcurrently(count int, run func(index int) error) error {
	var group errgroup.Group
	for i := range count {
		group.Go(func() error { return run(i) })
	}
	return group.Wait()
}

// Close ends the snapshot.
func (s *Snapshot) Close() {
	for _, conn := range append([]*Conn{s.lockedCopy.conn}, s.readers...) {
		if conn != nil {
			conn.Close()
		}
	}
	if s.stopWatchdog != nil {
		s.stopWatchdog()
	}
	if s.unsubscribe != nil {
		s.unsubscribe()
	}
	if s.watcher != nil {
		s.watcher.control.Close()
		s.releaseWatcher()
	}
}

// ReleaseMetadataLocks releases the table locks of a snapshot connection and keeps its snapshot.
// DDL that waits for such a lock would block every statement on its table.
func (c *Conn) ReleaseMetadataLocks(ctx context.Context) error {
	return c.Execute(ctx, "ROLLBACK TO SAVEPOINT snapshot")
}

// ErrXARecoverDenied means that the account lacks XA_RECOVER_ADMIN.
var ErrXARecoverDenied = errors.New("the account lacks XA_RECOVER_ADMIN")

// CountPreparedXA returns the number of prepared XA transactions.
func (c *Conn) CountPreparedXA(ctx context.Context) (int, error) {
	if !c.profile.HasXA {
		return 0, nil
	}
	rows, err := c.Query(ctx, "XA RECOVER")
	// MySQL reports the missing privilege as XAER_RMERR.
	if IsAccessDenied(err) || GetErrorNumber(err) == sqlerror.XAResourceManager {
		return 0, ErrXARecoverDenied
	}
	return len(rows), err
}
