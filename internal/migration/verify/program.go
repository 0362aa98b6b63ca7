package verify

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/ddl/syntax"
)

// MySQL prints parts of a view or stored program in its own form, and the cluster keeps the text that it has received. A mismatch
// counts as a difference only if no such rewriting can cause it. Any other is inconclusive.

// objectComparison names the parts of an object that are not equal.
type objectComparison struct {
	differingParts, inconclusiveParts []string
	// hasOtherContent means that addPart has added one of inconclusiveParts.
	hasOtherContent bool
}

func (c *objectComparison) addPart(name string, isEqual, isConclusive bool) {
	if !isEqual && isConclusive {
		c.differingParts = append(c.differingParts, name)
	} else if !isEqual {
		c.inconclusiveParts, c.hasOtherContent = append(c.inconclusiveParts, name), true
	}
}

// addUncomparablePart adds an inconclusive part that one side does not show, or that the migration itself may change on the source.
func (c *objectComparison) addUncomparablePart(name string, isEqual bool) {
	if !isEqual {
		c.inconclusiveParts = append(c.inconclusiveParts, name)
	}
}

// addTranslatedPart is addPart for a part that the source stores in its own form. Unless isConclusive, one statement can cause the mismatch.
func (c *objectComparison) addTranslatedPart(name string, isEqual, isConclusive bool) {
	if isConclusive {
		c.addPart(name, isEqual, true)
	} else {
		c.addUncomparablePart(name, isEqual)
	}
}

// addText compares a text that both sides store as the client wrote it.
func (c *objectComparison) addText(name string, onSource, inCluster []textToken) {
	c.addPart(name, slices.Equal(onSource, inCluster), !slices.Equal(listPortableTokens(onSource), listPortableTokens(inCluster)))
}

// compareObjects reports a difference as inconclusive if DDL since the snapshot may have caused it.
func (v *verifier) compareObjects(ctx context.Context, snapshot *source.Snapshot, schema *source.Schema, cluster *catalog.Catalog) error {
	mismatches, err := compareObjects(ctx, v.options.Source, schema.Definitions, cluster)
	for index := 0; index < len(mismatches) && err == nil; index++ {
		var isRedefined bool
		isRedefined, err = snapshot.IsObjectRedefined(ctx, mismatches[index].Definition)
		if isRedefined || v.options.Followed != nil && v.options.Followed.State().Catalog.Version != cluster.Version {
			mismatches[index].IsInconclusive = true
		}
	}
	v.report.AddMismatches(mismatches...)
	return err
}

// compareObjects compares the views and stored programs that both sides have.
func compareObjects(ctx context.Context, config source.Config, definitions []source.Definition, cluster *catalog.Catalog) (mismatches []Mismatch, err error) {
	if len(cluster.AllObjects()) == 0 {
		return nil, nil
	}
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	// The default database of this session would change the result of SHOW CREATE VIEW.
	queryConn, err := source.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	defer queryConn.Close()
	lastOrderByGroup := map[[4]string]int{}
	for _, definition := range definitions {
		object := cluster.Object(catalog.ObjectKind(definition.Kind), definition.Database, definition.Name)
		if object == nil {
			continue
		}
		var comparison objectComparison
		err := conn.ReadObjectDefinition(ctx, &definition)
		if err == nil {
			comparison, err = compareObject(ctx, queryConn, definition, object, cluster.GetProgramCollation(object))
		}
		if number := source.GetErrorNumber(err); number != 0 && !source.IsTransient(err) {
			comparison.addUncomparablePart(fmt.Sprintf("definition (error %d on the source)", number), false)
		} else if err != nil {
			return nil, err
		}
		if object.Kind == catalog.ObjectTrigger {
			group := [4]string{object.Database, object.Table, object.Timing, object.Event}
			comparison.addPart("firing order", object.Order >= lastOrderByGroup[group], true)
			lastOrderByGroup[group] = object.Order
		}
		if parts := comparison.differingParts; len(parts) > 0 {
			mismatches = append(mismatches, Mismatch{definition, []string{definition.Describe() + " differs in its " + strings.Join(parts, ", ")}, false, false, object})
		} else if parts := comparison.inconclusiveParts; len(parts) > 0 {
			mismatches = append(mismatches, Mismatch{definition, []string{definition.Describe() + " may differ in its " + strings.Join(parts, ", ")}, true, comparison.hasOtherContent, object})
		}
	}
	return mismatches, nil
}

func compareObject(ctx context.Context, queryConn *source.Conn, definition source.Definition, object *catalog.Object, databaseCollation catalog.Collation) (comparison objectComparison, err error) {
	session := ddl.Session{Origin: ddl.OriginDefinition, Database: object.Database, SQLMode: object.SQLMode}
	inCluster, clusterError := ddl.ParseProgram(session, object.SQL)
	session.SQLMode, session.ServerVersion = definition.SQLMode, definition.ServerVersion
	onSource, sourceError := ddl.ParseProgram(session, definition.SQL)
	if comparison.addUncomparablePart("syntax", cmp.Or(clusterError, sourceError) == nil); onSource == nil || inCluster == nil {
		return comparison, nil
	}
	// Release 637b8e9 has not marked the definitions of MySQL 5.7.
	if strings.Contains(onSource.Body, catalog.MySQL57CollationMark) && !strings.Contains(object.SQL, catalog.MySQL57CollationMark) {
		comparison.addUncomparablePart("collations", false)
		// A select item with a mark has also got an alias.
		session.SQLMode = object.SQLMode
		marked, _ := ddl.ParseProgram(session, object.SQL)
		inCluster = cmp.Or(marked, inCluster)
	}
	comparison.addPart("collation_connection", hasCollation(definition.Collation, object.Collation, definition.ServerVersion), false)
	if object.Kind != catalog.ObjectView {
		comparison.addUncomparablePart("database collation", hasCollation(definition.DatabaseCollation, databaseCollation, definition.ServerVersion))
	}
	// ALTER EVENT replaces the definer.
	comparison.addTranslatedPart("definer", hasDefiner(onSource, object, queryConn), object.Kind != catalog.ObjectEvent)
	comparison.addPart("SQL SECURITY", (onSource.Security == "INVOKER") == object.SecurityInvoker, true)
	if object.Kind == catalog.ObjectView {
		comparison.addPart("CHECK OPTION", onSource.CheckOption == object.CheckOption, true)
		err := comparison.addQuery(ctx, queryConn, onSource, object)
		return comparison, err
	}
	sourceParameters, sourceResult := splitSignature(listTokens(onSource.Signature, definition.SQLMode))
	clusterParameters, clusterResult := splitSignature(listTokens(inCluster.Signature, object.SQLMode))
	comparison.addText("parameters", sourceParameters, clusterParameters)
	comparison.addText("body", listTokens(onSource.Body, definition.SQLMode), listTokens(inCluster.Body, object.SQLMode))
	comparison.addPart("table or event", strings.EqualFold(definition.Table, object.Table) && onSource.Timing == object.Timing && onSource.Event == object.Event, true)
	if !slices.Equal(sourceResult, clusterResult) {
		isEqual, isConclusive := compareResultTypes(sourceResult, clusterResult, object.SQLMode, databaseCollation)
		comparison.addTranslatedPart("result type", isEqual, isConclusive)
	}
	sourceModes, clusterModes := listSQLModes(definition.SQLMode), listSQLModes(object.SQLMode)
	comparison.addTranslatedPart("sql_mode", slices.Equal(sourceModes, clusterModes), !slices.Equal(listBasicModes(sourceModes), listBasicModes(clusterModes)))
	if object.Kind == catalog.ObjectEvent {
		sourceSchedule, clusterSchedule := listScheduleTokens(definition.SQL, definition.SQLMode), listScheduleTokens(object.SQL, object.SQLMode)
		comparison.addPart("schedule", slices.Equal(sourceSchedule, clusterSchedule), isOtherInterval(sourceSchedule, clusterSchedule))
	}
	return comparison, nil
}

// hasCollation reports whether sourceName, which is empty if it has no effect, names inCluster. It accepts any substitute for a collation that either side lacks.
func hasCollation(sourceName string, inCluster catalog.Collation, serverVersion int) bool {
	onSource, isSupported := catalog.LookupCollation(sourceName)
	return !isSupported || onSource == inCluster || !profile.ForBinlog(serverVersion).HasUTF8MB4V9Collations && strings.Contains(inCluster.Name(), "_0900_")
}

// hasDefiner accepts the account that the binlog has in place of the cluster's root. A standby of release 96ea947 has stored that one,
// and runs the object as its root too.
func hasDefiner(program *syntax.Program, object *catalog.Object, conn *source.Conn) bool {
	isClusterRoot := object.DefinerUser == "root" && (object.DefinerHost == "%" && program.DefinerHost == "localhost" ||
		object.DefinerHost == "localhost" && program.DefinerHost == "%" && conn.Profile().IsCluster)
	return program.DefinerUser == object.DefinerUser && (strings.EqualFold(program.DefinerHost, object.DefinerHost) || isClusterRoot)
}

// addQuery has the source resolve both queries of a view, unless the cluster has the source's own text.
func (c *objectComparison) addQuery(ctx context.Context, conn *source.Conn, onSource *syntax.Program, view *catalog.Object) error {
	// MySQL 5.7 prints a column list as aliases.
	if len(onSource.ColumnNames) > 0 && len(view.ColumnNames) > 0 {
		c.addPart("column names", slices.Equal(onSource.ColumnNames, view.ColumnNames), false)
	}
	if onSource.Body == view.Body {
		return nil
	}
	sourceBlocks, err := conn.ExpandQuery(ctx, view.Database, "", replaceExistsColumns(onSource.Body, ""))
	if err != nil {
		return err
	}
	// The other modes add checks, which can reject a view that another session may read.
	parsingModes := slices.DeleteFunc(listSQLModes(view.SQLMode), func(mode string) bool {
		return !slices.Contains([]string{"ANSI_QUOTES", "HIGH_NOT_PRECEDENCE", "IGNORE_SPACE", "NO_BACKSLASH_ESCAPES", "PIPES_AS_CONCAT", "REAL_AS_FLOAT"}, mode)
	})
	clusterBlocks, err := conn.ExpandQuery(ctx, cmp.Or(view.DefaultDatabase, view.Database), strings.Join(parsingModes, ","), replaceExistsColumns(view.Body, view.SQLMode))
	if err != nil {
		return err
	}
	// MySQL stores these joins as LEFT JOIN and with ON, which changes the order of conditions and of query blocks.
	hasRewrittenJoin := slices.ContainsFunc(listTokens(view.Body, view.SQLMode), func(token textToken) bool {
		return token.is("using") || token.is("natural") || token.is("right")
	})
	hasExists := strings.Contains(onSource.Body, "exists(")
	sourceTokens, clusterTokens := listQueryTokens(sourceBlocks, view), listQueryTokens(clusterBlocks, view)
	if len(sourceBlocks) == 0 || len(clusterBlocks) == 0 {
		c.addUncomparablePart("query", false)
		return nil
	} else if areQueriesEqual(sourceTokens, clusterTokens) ||
		areQueriesEqual(listQueryTokens(inlineFinalBlocks(sourceBlocks), view), listQueryTokens(inlineFinalBlocks(clusterBlocks), view)) {
		return nil
	}
	hasOtherTerms := !slices.Equal(listInvariantTokens(sourceTokens, hasExists), listInvariantTokens(clusterTokens, hasExists))
	// The source's text has been printed and parsed once more than the cluster's. That fails for the text of a transformed subquery.
	reprintedBlocks, err := conn.ExpandQuery(ctx, cmp.Or(view.DefaultDatabase, view.Database), strings.Join(parsingModes, ","), clusterBlocks[len(clusterBlocks)-1])
	if err == nil && len(reprintedBlocks) > 0 {
		clusterTokens = listQueryTokens(reprintedBlocks, view)
		hasRewrittenJoin = hasRewrittenJoin && !haveSameJoins(sourceTokens, clusterTokens)
	} else if err != nil && (source.GetErrorNumber(err) == 0 || source.IsTransient(err)) {
		return err
	}
	c.addPart("query", areQueriesEqual(sourceTokens, clusterTokens), hasOtherTerms || !hasRewrittenJoin && isRearranged(sourceTokens, clusterTokens))
	return nil
}
