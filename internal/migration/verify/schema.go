package verify

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
)

// A schema with many tables is compared on several connections.
const minimumTablesPerConnection, maximumSchemaConnectionCount = 25, 4

// Mismatch is a table, view or stored program that was not shown to be equal on both sides.
type Mismatch struct {
	// Definition has the source's SQL only for a view or stored program that both sides have.
	source.Definition
	Descriptions []string
	// IsInconclusive means that MySQL's rewriting of the text may be the only cause.
	IsInconclusive bool
	// hasOtherContent means that both sides show the inconclusive part, and that the migration does not change it.
	hasOtherContent bool
	// object is the compared view or stored program of the cluster, or nil.
	object *catalog.Object
}

// CompareSchema compares the definitions of cluster that isSelected accepts with the source's current ones. It takes neither a snapshot
// nor a lock, so the caller must discard the mismatches that concurrent DDL has caused.
func CompareSchema(ctx context.Context, config source.Config, selection source.Selection, cluster *catalog.Catalog, isSelected func(source.Definition) bool) ([]Mismatch, error) {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	var recopied []ddl.Name
	for _, table := range cluster.ListRecopiedTables() {
		recopied = append(recopied, ddl.GetTableName(table))
	}
	selection.ExcludedTables = selection.ExcludedTables.Union(recopied...)
	isIncluded := func(definition source.Definition) bool {
		return selection.IncludesDefinition(definition) && isSelected(definition)
	}
	definitions, err := conn.ListDefinitions(ctx, selection.Databases)
	if conn.Close(); err != nil {
		return nil, err
	}
	definitions = slices.DeleteFunc(definitions, func(definition source.Definition) bool { return !isIncluded(definition) })
	inTables, err := compareTableDefinitions(ctx, config, definitions, cluster)
	if err != nil {
		return nil, err
	}
	inObjects, err := compareObjects(ctx, config, definitions, cluster)
	return slices.Concat(compareNames(definitions, cluster, isIncluded), inTables, inObjects), err
}

// compareNames returns the objects that only one side has. Of those in cluster, it considers the ones that isIncluded accepts.
func compareNames(definitions []source.Definition, cluster *catalog.Catalog, isIncluded func(source.Definition) bool) (mismatches []Mismatch) {
	onSource := map[string]bool{}
	for _, definition := range definitions {
		if onSource[definition.Describe()] = true; !definition.ExistsIn(cluster) {
			mismatches = append(mismatches, Mismatch{Definition: definition, Descriptions: []string{definition.Describe() + " is missing in the cluster"}})
		}
	}
	var inCluster []source.Definition
	for _, table := range cluster.AllTables() {
		inCluster = append(inCluster, source.Definition{Kind: source.KindTable, Database: table.Database, Name: table.Name})
	}
	for _, object := range cluster.AllObjects() {
		inCluster = append(inCluster, source.Definition{Kind: string(object.Kind), Database: object.Database, Name: object.Name, Table: object.Table})
	}
	for _, definition := range inCluster {
		if !onSource[definition.Describe()] && isIncluded(definition) {
			object := cluster.Object(catalog.ObjectKind(definition.Kind), definition.Database, definition.Name)
			mismatches = append(mismatches, Mismatch{Definition: definition, Descriptions: []string{definition.Describe() + " is only in the cluster"}, object: object})
		}
	}
	return mismatches
}

// compareTableDefinitions compares the tables that both sides have.
func compareTableDefinitions(ctx context.Context, config source.Config, definitions []source.Definition, cluster *catalog.Catalog) ([]Mismatch, error) {
	var results []Mismatch
	for _, definition := range definitions {
		if definition.Kind == source.KindTable && definition.ExistsIn(cluster) {
			results = append(results, Mismatch{Definition: definition})
		}
	}
	err := VisitTables(ctx, config, results, func(ctx context.Context, conn *source.Conn, result *Mismatch) error {
		comparison, err := CompareDefinition(ctx, conn, cluster.Table(result.Database, result.Name))
		result.Descriptions = comparison.Differences
		for _, name := range comparison.unmarkedColumns {
			result.Descriptions = append(result.Descriptions,
				result.Describe()+" was copied by an earlier release, and its column "+catalog.QuoteIdentifier(name)+" lacks the collation of MySQL 5.7")
		}
		// Concurrent DDL can cause such an error.
		if source.GetErrorNumber(err) != 0 && !source.IsTransient(err) {
			result.Descriptions = []string{result.Describe() + " cannot be read: " + err.Error()}
		} else if err != nil {
			return err
		}
		return nil
	})
	return slices.DeleteFunc(results, func(result Mismatch) bool { return len(result.Descriptions) == 0 }), err
}

// VisitTables calls visit for each element of tables, concurrently on several connections if there are many.
func VisitTables[T any](ctx context.Context, config source.Config, tables []T, visit func(context.Context, *source.Conn, *T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for batch := range slices.Chunk(tables, max(minimumTablesPerConnection, len(tables)/maximumSchemaConnectionCount+1)) {
		group.Go(func() error {
			conn, err := source.Connect(ctx, config)
			if err != nil {
				return err
			}
			defer conn.Close()
			for index := 0; index < len(batch) && err == nil; index++ {
				err = visit(ctx, conn, &batch[index])
			}
			return err
		})
	}
	return group.Wait()
}

// DescribeMismatches joins the descriptions of mismatches.
func DescribeMismatches(mismatches []Mismatch) string {
	var descriptions []string
	for _, mismatch := range mismatches {
		descriptions = append(descriptions, mismatch.Descriptions...)
	}
	return strings.Join(descriptions, "; ")
}
