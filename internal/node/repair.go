package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/consensus/logstore"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
)

// A node repairs a corrupt state or Raft log in three steps. It marks the directory and restarts. At the start it
// moves the directory into a quarantine, and consensus refills the empty one. Once the node has caught up, it
// deletes the quarantined version.

const catchUpPollInterval = 200 * time.Millisecond

// errRestartRequired ends a node that has marked a directory as corrupt.
var errRestartRequired = errors.New("the node must restart to repair corrupt data")

func (n *node) getStateQuarantine() diskfile.Quarantine {
	return diskfile.Quarantine{FS: vfs.Default, Path: n.getPath(stateDirectory)}
}

func (n *node) getLogQuarantine() diskfile.Quarantine {
	return consensus.GetLogQuarantine(n.getConsensusConfig())
}

func (n *node) listOccupiedQuarantines() []diskfile.Quarantine {
	return slices.DeleteFunc([]diskfile.Quarantine{n.getStateQuarantine(), n.getLogQuarantine()},
		func(quarantine diskfile.Quarantine) bool { return !quarantine.IsOccupied() })
}

// waitBeforeRepeatedRepair delays a start during an unfinished repair. It fails only if ctx ends.
func (n *node) waitBeforeRepeatedRepair(ctx context.Context) error {
	delay := max(n.getStateQuarantine().GetStartDelay(), n.getLogQuarantine().GetStartDelay())
	if delay == 0 {
		return nil
	}
	n.Logger.Warn("delaying the start, because the previous repair is unfinished", "delay", delay)
	return poll.Sleep(ctx, delay)
}

func (n *node) canRepair() bool {
	return n.isServer && consensus.HasRepairSource(n.getConsensusConfig())
}

// openState opens the state machine, with an empty state if the stored one is corrupt and can be repaired.
func (n *node) openState() (err error) {
	quarantine := n.getStateQuarantine()
	options := statemachine.Options{
		FS: n.disk.GetFS(), HasCompactionSpace: n.disk.HasUsableSpace, MemoryBudget: n.memory.storage, Observer: n.binlog, Logger: n.Logger,
	}
	if n.isServer {
		options.ReadLog = n.readAppliedEntries
	}
	// Pebble may block its writers forever after a failure, so there is no orderly shutdown.
	options.OnCorruption = func(cause error) error { return n.restartIfRequired(n.scheduleRepair(quarantine, cause)) }
	if n.canRepair() {
		err = quarantine.TakeMarker()
	}
	if err == nil {
		n.machine, err = statemachine.Open(quarantine.Path, options)
	}
	if !storage.IsCorruption(err) {
		return err
	}
	if !n.canRepair() {
		return fmt.Errorf("%w; %w", err, consensus.ErrNoRepairSource)
	}
	n.Logger.Error("repairing the state from the other members", "cause", err)
	if err = quarantine.MoveDirectory(); err == nil {
		n.machine, err = statemachine.Open(quarantine.Path, options)
	}
	return err
}

// salvageState lets a repair transfer only the corrupt key ranges, and need disk space only for those.
func (n *node) salvageState(ctx context.Context) consensus.DeltaBase {
	quarantine := n.getStateQuarantine()
	if !quarantine.IsOccupied() || n.hasSalvageFailed {
		return nil
	}
	salvage, err := statemachine.CreateSalvage(ctx, n.disk.GetFS(), quarantine.GetVersionPath(1), filepath.Join(quarantine.GetDirectory(), "salvage"))
	if err != nil {
		n.Logger.Warn("the repair copies the whole state", "cause", err)
		n.hasSalvageFailed = ctx.Err() == nil
		return nil
	}
	return salvage
}

// scheduleRepair returns cause with errRestartRequired, or with the reason why there will be no repair.
func (n *node) scheduleRepair(quarantine diskfile.Quarantine, cause error) error {
	if !n.canRepair() {
		return fmt.Errorf("%w; %w", cause, consensus.ErrNoRepairSource)
	}
	if err := quarantine.MarkCorrupt(cause); err != nil {
		return errors.Join(cause, err)
	}
	return fmt.Errorf("%w: %w", errRestartRequired, cause)
}

// restartIfRequired replaces the process image if a repair remedies failure. Otherwise it returns failure.
func (n *node) restartIfRequired(failure error) error {
	if errors.Is(failure, logstore.ErrCorrupt) && !errors.Is(failure, errRestartRequired) && n.consensus != nil {
		failure = n.scheduleRepair(n.getLogQuarantine(), failure)
	}
	if !errors.Is(failure, errRestartRequired) || n.isStopping.Load() {
		return failure
	}
	n.Logger.Error("restarting", "cause", failure)
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return errors.Join(failure, err)
}

// completeRepair deletes the quarantined versions once this node durably holds every committed entry again.
func (n *node) completeRepair(ctx context.Context) error {
	for _, quarantine := range n.listOccupiedQuarantines() {
		for n.consensus.ReadIndex(ctx) != nil {
			if err := poll.Sleep(ctx, catchUpPollInterval); err != nil {
				return err
			}
		}
		if err := n.machine.Flush(); err != nil {
			return err
		}
		if err := quarantine.DeleteVersions(); err != nil {
			return err
		}
		n.Logger.Info("repair complete", "directory", quarantine.Path)
	}
	return nil
}
