package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/standby"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

// advanceBackup replays the binlog of request, or else that of plan, on the installed backup. It then applies Tables and IsReadOnly.
func (n *node) advanceBackup(ctx context.Context, request RestoreRequest, plan archive.Plan, restoration *Restoration) error {
	backup, files := n.machine.State(), plan.Binlog
	// The migration takes its databases from the policy, so that cannot be extended to the others.
	if policy := backup.AccessPolicy; request.IsReadOnly && policy.Mode.AcceptsSource() && len(policy.Databases) > 0 {
		return fmt.Errorf("--read-only: the backup is from a migration of only %s, during which the other databases cannot be read-only; omit the flag", strings.Join(policy.Databases, ", "))
	}
	if request.ReplayDirectory != "" {
		copied, err := binlogfile.OpenDirectory(ctx, request.ReplayDirectory, backup.LastClientGTID().Source)
		if err != nil {
			return fmt.Errorf("--replay-from: %w", err)
		}
		files = &copied
	}
	hasBinlog := files != nil || request.ReplayServer != nil
	if !hasBinlog && len(request.Tables) == 0 && !request.IsReadOnly {
		return nil
	}
	return n.runTemporaryCluster(ctx, func(ctx context.Context, epoch *commit.Epoch, sqlEngine *engine.Engine) error {
		if hasBinlog {
			// A cluster without tables starts with the newest version, but the binlog may have the values of the backup's release.
			record := statemachine.NewFunctionsRecord(backup.GetFunctionsVersion())
			if err := epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{record}}); err != nil {
				return err
			}
			if err := rebuildChangedKeys(ctx, epoch, sqlEngine, request.Tables); err != nil {
				return err
			}
			options := stream.Options{
				Source: *cmp.Or(request.ReplayServer, &source.Config{}), Files: files, RestoredTables: foldNames(backup.Catalog, request.Tables),
				Evaluator: sqlEngine.NewEvaluator(), PasswordDefaults: sqlEngine.GetPasswordDefaults(), GetGlobalVariable: sqlEngine.GetGlobalText,
				MemoryBudget: n.MemoryBudget, Logger: n.Logger,
			}
			replayed, err := stream.Replay(ctx, epoch, backup, options, request.Target)
			if restoration.Replayed = &replayed; err == nil && plan.Settings != nil {
				err = plan.Settings.Apply(ctx, epoch, backup.ClientTransactionCount+replayed.GTIDs.Count(), request.Target.StopTime)
			}
			if err != nil {
				return err
			}
		}
		if len(request.Tables) > 0 {
			if err := dropOtherTables(ctx, epoch, request.Tables, restoration); err != nil {
				return err
			}
		}
		if !request.IsReadOnly {
			return nil
		}
		// A backup from during a migration keeps its mode, which rejects writes too.
		mode := cmp.Or(epoch.State().AccessPolicy.Mode, logentry.AccessReadOnly)
		return epoch.Commit(ctx, &logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: mode}})
	})
}

// rebuildChangedKeys repeats the rebuild after an upgrade, which the binlog lacks. The replay ends with the backup's access policy.
func rebuildChangedKeys(ctx context.Context, epoch *commit.Epoch, sqlEngine *engine.Engine, names source.TableNames) error {
	state := epoch.State()
	if state.GetFunctionsVersion() >= statemachine.FunctionsVersion || state.AccessPolicy.Mode.AcceptsSource() {
		return nil
	}
	tables := state.Catalog.AllTables()
	if len(names) > 0 {
		tables, _ = partitionTables(state.Catalog, names)
	}
	if err := epoch.Commit(ctx, &logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessOpen}}); err != nil {
		return err
	}
	return sqlEngine.RebuildChangedKeys(ctx, epoch, tables)
}

func foldNames(schema *catalog.Catalog, names source.TableNames) source.TableNames {
	folded := make([]ddl.Name, len(names))
	for index, name := range names {
		folded[index] = ddl.Name{Database: schema.NameCase.FoldName(name.Database), Name: schema.NameCase.FoldName(name.Name)}
	}
	return source.TableNames(nil).Union(folded...)
}

func partitionTables(schema *catalog.Catalog, names source.TableNames) (named, others []*catalog.Table) {
	names = foldNames(schema, names)
	for _, table := range schema.AllTables() {
		if names.Contains(ddl.GetTableName(table)) {
			named = append(named, table)
		} else {
			others = append(others, table)
		}
	}
	return named, others
}

// dropOtherTables accepts names that do not exist, such as the former name of a renamed table, if one does.
func dropOtherTables(ctx context.Context, epoch *commit.Epoch, names source.TableNames, restoration *Restoration) error {
	schema := epoch.State().Catalog
	named, others := partitionTables(schema, names)
	absent := slices.DeleteFunc(foldNames(schema, names), func(name ddl.Name) bool { return schema.Table(name.Database, name.Name) != nil })
	if len(named) == 0 {
		return fmt.Errorf("--tables: the restored state has no table %s; for a dropped table, stop before its DROP", absent.FormatArgument())
	}
	if len(absent) > 0 {
		restoration.Warnings = append(restoration.Warnings, "The restored state has no table "+absent.FormatArgument()+".")
	}
	return epoch.Commit(ctx, &logentry.Transaction{
		Catalog: schema.PlanDropTables(others), Records: []logentry.RecordWrite{{Name: standby.PartialRestoreRecordName, Value: []byte{1}}},
	})
}

// runTemporaryCluster lets use commit to n.machine through a cluster of one, which has no listener and lives in restoreDirectory.
func (n *node) runTemporaryCluster(ctx context.Context, use func(context.Context, *commit.Epoch, *engine.Engine) error) (err error) {
	n.memory.limitRuntime()
	// The heap of a replay has few pointers, so a collection costs less than the page faults of a larger heap.
	debug.SetGCPercent(100)
	directory := n.getPath(restoreDirectory)
	config := consensus.Config{
		Directory: filepath.Join(directory, consensusDirectory), WatermarkDirectory: filepath.Join(directory, "witness"),
		LogCacheBytes: n.memory.logCache, Logger: n.Logger,
	}
	if _, err := consensus.ForceNewCluster(config, n.machine); err != nil {
		return err
	}
	log, err := consensus.Start(config, n.machine)
	if err != nil {
		return err
	}
	pipeline := commit.NewPipeline(log, n.machine)
	defer pipeline.Close()
	defer func() { err = errors.Join(err, log.Close()) }()
	epoch, err := pipeline.WaitForEpoch(ctx)
	if err != nil {
		return err
	}
	// The stream would retry forever on an epoch that has ended.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(epoch.Context(), func() { cancel(errors.Join(errors.New("the log of the replay has stopped"), log.Err())) })()
	sqlEngine := engine.New(engine.Config{
		Pipeline: pipeline, Transactions: txn.NewManager(pipeline, n.memory.uncommittedChanges), Accounts: accounts.NewRegistry(n.machine),
		MemoryLimit: n.memory.statements, PlanCacheSize: n.memory.plans, SpillDirectory: directory, Logger: n.Logger,
	})
	return use(ctx, epoch, sqlEngine)
}
