// Package unstreamed notices the writes on a MySQL source that the stream cannot see, and has all tables compared again.
//
// A transaction without a GTID ends a stream that reaches it, but a request by GTID set skips every file in which no GTID
// is missing. So the record has a position up to which the binlog is checked. What the stream reads advances it at no cost,
// and the Detector reads the event headers of what the stream has skipped. After a rotation or a restart, that is a few events.
//
// A write with sql_log_bin = 0 is in no binlog, but performance_schema shows the assignment and the session. A client may make
// such assignments all the time, so only a cutover or a verification turns them into a comparison.
package unstreamed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

const (
	// coverageInterval separates the updates of the position, and pollInterval the queries to the source.
	coverageInterval = time.Second
	pollInterval     = 10 * time.Second
	// maxUnrecordedBytes bounds what the next leader reads again.
	maxUnrecordedBytes = 16 << 20

	unloggedWritesCause = "a session on the source has set sql_log_bin"
	unloggedWritesHint  = "or pass --accept-unlogged-writes if such sessions write no migrated table"
)

// Detector maintains the record during one term of leadership.
type Detector struct {
	store    *recordstore.Store
	coverage coverage
	// lock admits one change of the record at a time.
	lock *semaphore.Weighted
}

// New returns a Detector that learns from feed what the stream has read.
func New(store *recordstore.Store, feed *source.Feed) *Detector {
	d := &Detector{store: store, lock: semaphore.NewWeighted(1)}
	feed.Subscribe(d.coverage.addTransaction)
	return d
}

// inspection is one change of the record.
type inspection struct {
	record
	conn *source.Conn
	// comparisonCause, unless it is empty, says why all tables must be compared again.
	comparisonCause string
	// fileEnds is the source's binlog.
	fileEnds []binlog.Position
	gtidMode string
}

// Run checks each gap between two streams, and polls the source on some of connections, until ctx ends. It closes those that it receives.
func (d *Detector) Run(ctx context.Context, connections <-chan *source.Conn) {
	for pollTime := time.Now(); poll.Sleep(ctx, coverageInterval) == nil; {
		current, err := d.store.Read()
		if err != nil || !current.IsFollowing() || current.Attempt != nil || current.SourceIsCluster {
			continue
		}
		needsPoll, err := d.recordCoverage(ctx, current)
		var conn *source.Conn
		if needsPoll {
			conn, err = source.Connect(ctx, current.Source)
		} else if time.Since(pollTime) >= pollInterval {
			conn = receiveConnection(ctx, connections)
		}
		if conn != nil {
			err, pollTime = d.poll(ctx, conn), time.Now()
			if conn.Close(); !conn.Profile().HasGTIDMode {
				return
			}
		}
		if err != nil && ctx.Err() == nil { // A cutover repeats the check.
			d.store.Logger.Debug("cannot check the source for writes that the stream lacks", "error", err)
			_ = poll.Sleep(ctx, pollInterval) // Failed logins can lock the account.
		}
	}
}

// receiveConnection returns nil if none comes within coverageInterval.
func receiveConnection(ctx context.Context, connections <-chan *source.Conn) *source.Conn {
	select {
	case conn := <-connections:
		return conn
	case <-time.After(coverageInterval):
	case <-ctx.Done():
	}
	return nil
}

// recordCoverage advances the position over what the streams have read. needsPoll means that they have skipped something.
func (d *Detector) recordCoverage(ctx context.Context, current state.Record) (needsPoll bool, err error) {
	err = d.updateRecord(ctx, func(i *inspection) error {
		if needsPoll = i.ServerUUID != current.GetServerUUID(); !needsPoll {
			var gapEnd binlog.Position
			i.Position, gapEnd = d.coverage.advance(i.ServerID, i.Position)
			needsPoll = gapEnd.File != ""
		}
		return nil
	})
	return needsPoll, err
}

// StartAfterLoad creates the record. It must precede the first comparison, which covers all that the source has written until then.
// After a failure, the next check creates the record and starts that comparison again.
func (d *Detector) StartAfterLoad(ctx context.Context) {
	current, err := d.store.Read()
	if err != nil || current.Phase != state.PhaseLoading || current.SourceIsCluster {
		return
	}
	if err := useConnection(ctx, current.Source, d.poll); err != nil {
		d.store.Logger.Debug("cannot read the position of the source's binlog", "error", err)
	}
}

func useConnection(ctx context.Context, config source.Config, use func(context.Context, *source.Conn) error) error {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close()
	return use(ctx, conn)
}

// poll checks the gaps between streams, and records assignments to sql_log_bin.
func (d *Detector) poll(ctx context.Context, conn *source.Conn) error {
	return d.inspectSource(ctx, conn, func(*inspection) error { return nil })
}

// PrepareVerification makes the verification that follows count for the unlogged writes that precede it.
func (d *Detector) PrepareVerification(ctx context.Context) error {
	current, err := d.store.Read()
	if err != nil || !current.IsFollowing() || current.SourceIsCluster || state.CheckStreamIsRunning("verify", &current) != nil {
		return err
	}
	if err := useConnection(ctx, current.Source, d.requestDueComparison); !source.IsTransient(err) {
		return err
	}
	return nil // The verification waits for the source, and a cutover repeats the check.
}

func (d *Detector) requestDueComparison(ctx context.Context, conn *source.Conn) error {
	return d.inspectSource(ctx, conn, func(i *inspection) error {
		sessions, err := conn.ListUnloggedSessions(ctx)
		if i.MayHaveUnloggedWrites {
			i.comparisonCause = unloggedWritesCause
		}
		i.MayHaveUnloggedWrites = len(sessions) > 0
		return cmp.Or(err, i.checkClosedFiles(ctx))
	})
}

// PrepareCutover requests a comparison if the cluster may lack a write, and fails if the source can go on making such writes.
func (d *Detector) PrepareCutover(ctx context.Context, conn *source.Conn, acceptsUnloggedWrites bool) error {
	var rejection error
	err := d.inspectSource(ctx, conn, func(i *inspection) error {
		if i.AcceptsUnloggedWrites = acceptsUnloggedWrites; !acceptsUnloggedWrites {
			sessions, err := conn.ListUnloggedSessions(ctx)
			switch {
			case err != nil:
				return err
			case len(sessions) > 0:
				i.MayHaveUnloggedWrites = true
				rejection = fmt.Errorf("cannot cut over: %s has sql_log_bin = 0 on the source, so the cluster may lack its writes; end it, %s", strings.Join(sessions, ", "), unloggedWritesHint)
			case i.MayHaveUnloggedWrites:
				i.MayHaveUnloggedWrites, i.comparisonCause = false, unloggedWritesCause
			}
		}
		rejection = cmp.Or(i.validateGTIDMode(), rejection)
		return i.checkClosedFiles(ctx)
	})
	return cmp.Or(err, rejection)
}

// ValidateInFreeze fails if the fenced source may have made a write since PrepareCutover that the cluster lacks. A comparison
// of all tables does not fit into a freeze.
func (d *Detector) ValidateInFreeze(ctx context.Context, conn *source.Conn) error {
	var rejection error
	err := d.inspectSource(ctx, conn, func(i *inspection) error {
		err := i.checkClosedFiles(ctx)
		if i.comparisonCause != "" {
			rejection = fmt.Errorf("%s, so all tables are compared again; repeat the command", i.comparisonCause)
		} else if i.MayHaveUnloggedWrites && !i.AcceptsUnloggedWrites {
			rejection = errors.New(unloggedWritesCause + " during the cutover, so the cluster may lack its writes; repeat the command, " + unloggedWritesHint)
		}
		rejection = cmp.Or(i.validateGTIDMode(), rejection)
		return err
	})
	return cmp.Or(err, rejection)
}

// validateGTIDMode succeeds if the open binlog file has only GTIDs. Each change of gtid_mode starts another file.
func (i *inspection) validateGTIDMode() error {
	if i.gtidMode != "ON" {
		return fmt.Errorf("cannot cut over: the source has gtid_mode=%s, and the stream lacks transactions without a GTID; set gtid_mode=ON", i.gtidMode)
	}
	return nil
}

// updateRecord commits what change makes of the record, unless only the position has changed, and by little.
func (d *Detector) updateRecord(ctx context.Context, change func(*inspection) error) error {
	if err := d.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.lock.Release(1)
	recorded, err := readRecord(d.store.Machine.State())
	if err != nil {
		return err
	}
	i := inspection{record: recorded}
	if err := change(&i); err != nil {
		return err
	}
	if i.comparisonCause == "" && i.Position.File == recorded.Position.File && i.Position.Offset-recorded.Position.Offset < maxUnrecordedBytes {
		if i.Position = recorded.Position; i.record == recorded {
			return nil
		}
	}
	return d.store.CommitEvent(nil, state.SourceInspected{ComparisonCause: i.comparisonCause}, i.encode())
}

// inspectSource is updateRecord with the present state of the source of conn, and with the gaps between streams checked.
func (d *Detector) inspectSource(ctx context.Context, conn *source.Conn, change func(*inspection) error) error {
	if !conn.Profile().HasGTIDMode {
		return nil
	}
	return d.updateRecord(ctx, func(i *inspection) error {
		i.conn = conn
		if err := d.readSource(ctx, i); err != nil || len(i.fileEnds) == 0 {
			return cmp.Or(err, errors.New("the source has no binlog"))
		}
		for {
			var gapEnd binlog.Position
			if i.Position, gapEnd = d.coverage.advance(i.ServerID, i.Position); gapEnd.File == "" || gapEnd.Compare(i.getBinlogEnd()) > 0 {
				return change(i)
			}
			if err := i.checkFilesBefore(ctx, gapEnd); err != nil {
				return err
			}
		}
	})
}

func (i *inspection) getBinlogEnd() binlog.Position { return i.fileEnds[len(i.fileEnds)-1] }

// readSource starts the record anew if it describes another binlog than the source's.
func (d *Detector) readSource(ctx context.Context, i *inspection) error {
	// The mode precedes the list of files, so a file of an earlier mode is not the last one.
	variables, err := i.conn.QueryRow(ctx, "SELECT @@global.server_uuid, @@global.server_id, @@global.gtid_mode", 3)
	if err != nil {
		return err
	}
	serverID, err := strconv.ParseUint(variables[1], 10, 32)
	if err != nil {
		return fmt.Errorf("parse the source's server_id: %w", err)
	}
	if i.fileEnds, err = i.conn.ListBinlogFileEnds(ctx); err != nil || len(i.fileEnds) == 0 {
		return err
	}
	assignments, err := i.conn.ReadLogBinAssignments(ctx)
	if err != nil {
		return err
	}
	i.MayHaveUnloggedWrites = i.MayHaveUnloggedWrites || i.hasNewAssignments(assignments)
	i.LogBinAssignments, i.ServerID, i.gtidMode = assignments, uint32(serverID), variables[2]
	if i.ServerUUID == variables[0] && i.Position.Compare(i.getBinlogEnd()) <= 0 {
		return nil
	}
	sessions, err := i.conn.ListUnloggedSessions(ctx)
	if err != nil {
		return err
	}
	if i.ServerUUID != "" {
		d.coverage.reset()
	}
	current, err := d.store.Read()
	if i.ServerUUID != "" || current.Phase != state.PhaseLoading {
		i.comparisonCause = "the source's binlog has not been checked for transactions without a GTID"
	}
	i.ServerUUID, i.Position, i.MayHaveUnloggedWrites = variables[0], i.getBinlogEnd(), len(sessions) > 0
	return err
}

// checkClosedFiles advances the position to the open file.
func (i *inspection) checkClosedFiles(ctx context.Context) error {
	return i.checkFilesBefore(ctx, binlog.Position{File: i.getBinlogEnd().File})
}

// checkFilesBefore advances the position to end, the start of a file.
func (i *inspection) checkFilesBefore(ctx context.Context, end binlog.Position) error {
	for i.Position.Compare(end) < 0 {
		index := slices.IndexFunc(i.fileEnds, func(fileEnd binlog.Position) bool { return fileEnd.File == i.Position.File })
		isClean := index >= 0 && index+1 < len(i.fileEnds) && i.Position.Offset <= i.fileEnds[index].Offset
		if isClean && i.Position != i.fileEnds[index] {
			err := source.VisitEventHeaders(ctx, i.conn.Config(), i.Position.File, i.Position.Offset, func(header binlog.Header, _ gtid.GTID, endOffset uint64) bool {
				isClean = header.Type != binlog.EventAnonymousGTID
				return isClean && endOffset < i.fileEnds[index].Offset
			})
			// With gtid_mode=ON, the source itself refuses to send such a transaction.
			if ctx.Err() != nil || source.IsTransient(err) || source.IsAccessDenied(err) {
				return cmp.Or(context.Cause(ctx), err)
			}
			isClean = isClean && err == nil
		}
		if !isClean {
			i.comparisonCause = fmt.Sprintf("binlog file %s, which the stream has not read to its end, has a transaction without a GTID or cannot be read", i.Position.File)
			i.Position = end
			return nil
		}
		i.Position = binlog.Position{File: i.fileEnds[index+1].File}
	}
	return nil
}
