package engine

import (
	"cmp"
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/store/commit"
)

// A follower can hand a query to the leader only until its first row is sent. A query whose stored functions may write or lock
// at a later row therefore goes to the leader before it starts.

// functionEffects is what the text of a query's stored functions shows.
type functionEffects struct {
	// mayNeedLeader is true if one may write or lock, and in doubt. hasWrite is true if one has a statement that writes.
	mayNeedLeader, hasWrite bool
}

// namedLockFunctions need the leader.
var namedLockFunctions = []string{"get_lock", "release_lock", "release_all_locks", "is_used_lock", "is_free_lock"}

// placementAnalysis visits the routines that a function calls. It uses a queue, so that its stack holds only one syntax tree.
type placementAnalysis struct {
	*functionEffects
	schema *catalog.Catalog
	// database is that of the routine under analysis.
	database string
	queue    []*catalog.Object
	visited  map[*catalog.Object]bool
}

// addFunctionEffects requires that the statement has read the catalog.
func (s *Session) addFunctionEffects(found *functionEffects, name ast.Name) {
	a := placementAnalysis{functionEffects: found, schema: s.statement.catalog, database: s.database, visited: map[*catalog.Object]bool{}}
	a.enqueueFunction(name)
	isGlobal := func(variable ast.Variable) bool { return variable.Scope == ast.ScopeGlobal }
	for i := 0; i < len(a.queue) && !a.hasWrite; i++ {
		a.database = a.queue[i].Database
		if parsed, err := s.getProgram(a.schema, a.queue[i]); err != nil || (effects.Search{MatchQuery: a.analyzeQuery, MatchTarget: isGlobal}).MatchCommand(parsed.Body) {
			a.mayNeedLeader = true
		}
	}
}

// checkPlacement returns commit.ErrNotLeader if planned must not start on this node. A READ ONLY transaction cannot write.
func (s *Session) checkPlacement(ctx context.Context, planned *queryPlan) error {
	if !planned.functionEffects.mayNeedLeader || s.statement.isPlaced || s.isReadOnlyHere() {
		return nil
	}
	if s.locks.IsUsingSnapshot() {
		return commit.ErrNotLeader
	}
	if admit := s.options.AdmitLeaderWork; admit != nil {
		if err := admit(ctx); err != nil {
			return err
		}
	}
	_, err := s.engine.config.Pipeline.Epoch()
	s.statement.isPlaced = err == nil
	return err
}

func (a *placementAnalysis) findObject(kind catalog.ObjectKind, name ast.Name) *catalog.Object {
	return a.schema.Object(kind, cmp.Or(name.Database, a.database), name.Name)
}

func (a *placementAnalysis) enqueueFunction(name ast.Name) {
	if object := a.findObject(catalog.ObjectFunction, name); object != nil && !a.visited[object] {
		a.visited[object], a.queue = true, append(a.queue, object)
	}
}

// analyzeQuery reports whether query writes, which ends the analysis.
func (a *placementAnalysis) analyzeQuery(query *ast.Query) bool {
	if query == nil {
		return false
	}
	if query.Writes {
		a.hasWrite = true
		return true
	}
	a.mayNeedLeader = a.mayNeedLeader || query.Locks
	ast.Walk(query.Tree, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.Call:
			a.mayNeedLeader = a.mayNeedLeader || slices.Contains(namedLockFunctions, node.Name)
			a.enqueueFunction(ast.Name{Database: node.Database, Name: node.Name})
		case *ast.Table: // A view can call a function.
			a.mayNeedLeader = a.mayNeedLeader || a.findObject(catalog.ObjectView, node.Name) != nil
		}
		return true
	})
	return false
}
