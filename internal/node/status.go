package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/sql/schemachange"
)

const (
	// statusService is the peer service that answers each connection with a status.
	statusService      = "status"
	statusWriteTimeout = 5 * time.Second
	// inheritedEntryTimeout is below the clients' timeout for a status, which must also describe a leader that is stuck.
	inheritedEntryTimeout = time.Second
	// freeSpaceTimeout is how long an unreachable member delays a preflight.
	freeSpaceTimeout = time.Second
)

// getConsensusStatus lets a new leader apply its predecessor's entries first, and reports whether it is still doing so.
func (n *node) getConsensusStatus() (status consensus.Status, hasInheritedEntries bool) {
	status = n.consensus.Status()
	if _, err := n.pipeline.Epoch(); err == nil || status.Role != consensus.RoleLeader {
		return status, false
	}
	ctx, cancel := context.WithTimeout(context.Background(), inheritedEntryTimeout)
	defer cancel()
	_, err := n.pipeline.WaitForEpoch(ctx)
	status = n.consensus.Status()
	return status, err != nil && status.Role == consensus.RoleLeader
}

func (n *node) GetStatus() admin.Status {
	status, hasInheritedEntries := n.getConsensusStatus()
	leader, _ := n.consensus.Leader()
	binlogUsage, migrationStatus := n.binlog.MeasureUsage(), n.migration.Status()
	if hasInheritedEntries {
		migrationStatus = migration.Status{Phase: migration.PhaseUnknown}
	}
	if reverse := migrationStatus.ReverseStream; reverse != nil && !reverse.Running && binlogUsage.LastEvictedNumber > 0 {
		annotated := *reverse
		annotated.Error += fmt.Sprintf("; the binlog exceeded its size limit and was purged through GTID number %d, "+
			"so rollback is impossible unless the source has received that transaction", binlogUsage.LastEvictedNumber)
		migrationStatus.ReverseStream = &annotated
	}
	result := admin.Status{
		Leader: leader.SQLAddress, Nodes: status.Members, Migration: migrationStatus, Archive: n.archive.Load().GetStatus(),
		SchemaChanges: schemachange.ListProgress(n.machine.State()), PreferredZones: status.PreferredZones,
		Warnings:  append(status.Warnings, listBinlogWarnings(status.Members)...),
		Throttles: n.listThrottles(status, migrationStatus), Pins: n.listPins(status, binlogUsage.LimitBytes),
		Reporter: admin.Reporter{
			SQLAddress: n.Consensus.SQLAddress, Version: n.Version, ClusterID: status.ClusterID, Role: status.Role, Term: status.Term,
			WaitingFor: status.WaitingFor, Snapshot: status.Snapshot, CommitIndex: status.CommitIndex, AppliedIndex: status.AppliedIndex,
			DataBytes: n.machine.Size(), LogBytes: status.LogBytes, BinlogBytes: binlogUsage.Bytes, BinlogLimitBytes: binlogUsage.LimitBytes,
			BinlogBacklogBytes: n.machine.MeasureObserverBacklog(),
			IsCorrupt:          n.isCorrupt.Load() || len(n.listOccupiedQuarantines()) > 0, AwaitedMembers: status.AwaitedMembers,
			MembershipVersion: status.MembershipVersion,
		},
	}
	if status.ClusterID == "" {
		result.Reporter.FounderAddress = n.consensus.GetFounderAddress()
	}
	result.Reporter.LastLogIndex, result.Reporter.LastLogTerm = n.consensus.FindLastRecoverableEntry()
	for index, member := range result.Nodes {
		if member.ID == status.ID {
			result.Nodes[index].LastIndex = result.Reporter.LastLogIndex
		}
	}
	disk := n.disk.GetStatus()
	result.Reporter.DiskFreeBytes, result.Reporter.DiskRequiredBytes = disk.FreeBytes, disk.RequiredBytes
	if err := n.disk.CheckGrowth(0); err != nil {
		result.Reporter.DiskProblem = "Inserts and updates are refused, and a migration pauses: " + err.Error() + "."
	}
	if startTime := n.lastScrubStart.Load(); startTime != nil {
		result.Reporter.LastScrubStart = *startTime
	}
	return result
}

func (n *node) FetchLeaderStatus(ctx context.Context) (status admin.Status, err error) {
	if status = n.GetStatus(); status.IsFromLeader() {
		return status, nil
	}
	leader, isKnown := n.consensus.Leader()
	if !isKnown {
		return status, consensus.ErrNoQuorum
	}
	return n.fetchStatus(ctx, leader)
}

// listFreeBytes implements migration.Config.ListFreeBytes.
func (n *node) listFreeBytes(ctx context.Context) map[string]int64 {
	own := n.GetStatus()
	freeBytes := map[string]int64{own.Reporter.SQLAddress: own.Reporter.DiskFreeBytes}
	for _, member := range own.Nodes {
		if member.SQLAddress == own.Reporter.SQLAddress {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, freeSpaceTimeout)
		status, err := n.fetchStatus(callContext, member.Member)
		if cancel(); err == nil {
			freeBytes[member.SQLAddress] = status.Reporter.DiskFreeBytes
		}
	}
	return freeBytes
}

func (n *node) fetchStatus(ctx context.Context, member membership.Member) (status admin.Status, err error) {
	connection, err := n.consensus.Dial(ctx, member, statusService)
	if err != nil {
		return status, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	err = json.NewDecoder(connection).Decode(&status)
	return status, err
}

func (n *node) serveStatus(connection net.Conn) {
	_ = connection.SetWriteDeadline(time.Now().Add(statusWriteTimeout))
	_ = json.NewEncoder(connection).Encode(n.GetStatus())
}

// servePeers calls handle for each connection to service, until ctx ends.
func (n *node) servePeers(ctx context.Context, service string, handle func(net.Conn)) {
	listener := n.consensus.Listen(service)
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			handle(connection)
		}()
	}
}

// CheckReady also requires the accounts, which the first leader creates.
func (n *node) CheckReady(ctx context.Context) error {
	if err := n.consensus.ReadIndex(ctx); err != nil {
		return err
	}
	if !n.hasAccounts() {
		return errors.New("the first leader has not created root yet")
	}
	return nil
}
