package node

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
)

// Replay asks Restore for a point-in-time recovery.
type Replay struct {
	// Source is a node of the cluster that the backup was taken from.
	Source source.Config
	stream.ReplayTarget
}

// replayBinlog commits to n.machine through a temporary cluster of one, which has no listener and lives in restoreDirectory.
func (n *node) replayBinlog(ctx context.Context, replay Replay) (result stream.ReplayResult, err error) {
	n.memory.limitRuntime()
	backup, directory := n.machine.State(), n.getPath(restoreDirectory)
	config := consensus.Config{
		Directory: filepath.Join(directory, consensusDirectory), WatermarkDirectory: filepath.Join(directory, "witness"),
		LogCacheBytes: n.memory.logCache, Logger: n.Logger,
	}
	if _, err := consensus.ForceNewCluster(config, n.machine); err != nil {
		return result, err
	}
	log, err := consensus.Start(config, n.machine)
	if err != nil {
		return result, err
	}
	pipeline := commit.NewPipeline(log, n.machine)
	defer pipeline.Close()
	defer func() { err = errors.Join(err, log.Close()) }()
	epoch, err := pipeline.WaitForEpoch(ctx)
	if err != nil {
		return result, err
	}
	// The stream would retry forever on an epoch that has ended.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(epoch.Context(), func() { cancel(errors.Join(errors.New("the log of the replay has stopped"), log.Err())) })()
	sqlEngine := engine.New(engine.Config{
		Pipeline: pipeline, Transactions: txn.NewManager(pipeline, n.memory.uncommittedChanges), Accounts: accounts.NewRegistry(n.machine),
		MemoryLimit: n.memory.statements, PlanCacheSize: n.memory.plans, SpillDirectory: directory, Logger: n.Logger,
	})
	options := stream.Options{
		Source: replay.Source, Evaluator: sqlEngine.NewEvaluator(), PasswordDefaults: sqlEngine.GetPasswordDefaults(), MemoryBudget: n.MemoryBudget, Logger: n.Logger,
	}
	return stream.Replay(ctx, epoch, backup, options, replay.ReplayTarget)
}
