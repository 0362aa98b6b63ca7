// Package engine executes MySQL statements on the transaction layer. It connects the parser, binder, planner and executor, and holds
// sessions, transaction control, variables, stored programs, system tables and the routing of DDL.
package engine

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/audit"
	"github.com/transload/transload/internal/base/memorybudget"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plancache"
	"github.com/transload/transload/internal/sql/planner"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

const defaultMemoryLimit, defaultPlanCacheSize = 1 << 30, 64 << 20

// Config holds the dependencies of an Engine.
type Config struct {
	Pipeline     *commit.Pipeline
	Transactions *txn.Manager
	// Accounts is nil to allow every statement.
	Accounts *accounts.Registry
	// PurgedGTIDSet and BinlogRetention describe the node's binary log. PurgedGTIDSet may be nil.
	PurgedGTIDSet func() gtid.Set
	// CheckReadOnlyChange refuses a change of read_only in a state, or returns the conditions of its commit. It may be nil.
	CheckReadOnlyChange func(*statemachine.State) (logentry.Conditions, error)
	// PauseEvents waits for the event runs that have committed, and keeps the others from committing until its context ends. It may be nil.
	PauseEvents func(context.Context) error
	// HasMySQL57Source selects the default of transload_mysql_version in a state. It may be nil.
	HasMySQL57Source func(*statemachine.State) bool
	// CheckSourceSyntax refuses DDL that the old source rejects. It may be nil.
	CheckSourceSyntax func(ctx context.Context, state *statemachine.State, dryRun ddl.DryRun) error
	// CheckExternalChildren may be nil.
	CheckExternalChildren CheckChildrenFunc
	BinlogRetention       time.Duration
	// Port and MaxConnections are the values of the variables of those names.
	Port, MaxConnections int
	// SlowQueryThreshold, unless zero, is the default of long_query_time.
	SlowQueryThreshold time.Duration
	// MemoryLimit bounds the bytes that all running statements buffer. Zero selects 1 GiB.
	MemoryLimit int64
	// ClientMemory, if set, bounds statements, prepared statements and user variables together with its other shares.
	ClientMemory *memorybudget.Budget
	// PlanCacheSize bounds the bytes of the syntax trees and plans that sessions share. Zero selects 64 MiB.
	PlanCacheSize int64
	// SpillDirectory exists and takes the temporary files of sorting and grouping. If it is empty, nothing spills.
	SpillDirectory string
	Logger         *slog.Logger
	// AuditLog may be nil.
	AuditLog *audit.Log
}

// Engine is shared by all sessions of a node. It has no goroutines and needs no closing.
type Engine struct {
	config     Config
	statistics *planner.Statistics
	memory     expression.MemoryPool
	startTime  time.Time

	statements      *plancache.Statements
	plans           plancache.Plans[planKey, *queryPlan]
	planBuildCount  atomic.Int64
	handles         handleMemory
	longExpressions sharedExpressions
	// userVariableMemory has the size of the user variables of all sessions.
	userVariableMemory memorybudget.Share
	// lastQueriedTableID is the largest ID of a permanent table in any executed query, or in the catalog at the start.
	lastQueriedTableID atomic.Uint32
	// staleKeys maps a staleKeysCacheKey to its staleKeys. It grows only during an upgrade.
	staleKeys sync.Map
	// deferredWeights has the IDs of the tables for ListDeferredWeights.
	deferredWeights sync.Map
	// followedKeyRebuilds is nil unless the keys on expressions are rebuilt while their table follows a source.
	// It has the IDs of the tables for which that was requested, so that none is rebuilt twice.
	followedKeyRebuilds atomic.Pointer[sync.Map]
}

// New returns the engine of a node.
func New(config Config) *Engine {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	e := &Engine{config: config, statistics: planner.NewStatistics(config.Pipeline.Machine()), startTime: time.Now()}
	e.memory.Limit, e.memory.SpillDirectory = cmp.Or(config.MemoryLimit, defaultMemoryLimit), config.SpillDirectory
	e.memory.Share.Budget, e.memory.Share.IsTransient = config.ClientMemory, true
	e.handles.share.Budget, e.userVariableMemory.Budget = config.ClientMemory, config.ClientMemory
	cacheSize := cmp.Or(config.PlanCacheSize, defaultPlanCacheSize)
	e.statements, e.plans = plancache.NewStatements(cacheSize/4), plancache.NewPlans[planKey, *queryPlan](cacheSize-cacheSize/4)
	e.lastQueriedTableID.Store(config.Pipeline.Machine().State().Catalog.LastID)
	e.handles.trees = map[ast.Command]retainedTree{}
	return e
}

// NewSpillBuffer returns a buffer that shares the disk limit of sorting and grouping.
func (e *Engine) NewSpillBuffer() *executor.SpillBuffer { return executor.NewSpillBuffer(&e.memory) }

// GetMaxPacketSize returns the global max_allowed_packet, unless the memory budget is too small for it: from its text to its commit,
// a statement takes about ten times its size.
func (e *Engine) GetMaxPacketSize() int {
	return min(e.GetGlobalNumber("max_allowed_packet"), int(e.memory.Limit/2))
}
