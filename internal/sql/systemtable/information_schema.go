package systemtable

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/scalar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// definitionTime is shown for an unknown creation time.
var definitionTime = sqlvalue.NewDateTime(sqlvalue.Fields{Year: 1970, Month: 1, Day: 1, Second: 1})

func (l *listing) convertCreateTime(seconds int64) sqlvalue.DateTime {
	return ConvertCreateTime(seconds, l.ctx.TimeZone)
}

// ConvertCreateTime returns a CreateTime of the catalog in zone.
func ConvertCreateTime(seconds int64, zone *time.Location) sqlvalue.DateTime {
	if seconds == 0 {
		return definitionTime
	}
	return sqlvalue.NewDateTime(scalar.NewDateTime(time.Unix(seconds, 0).In(zone)))
}

func newInformationSchema() map[string]systemTableDefinition {
	return map[string]systemTableDefinition{
		"schemata": {"CATALOG_NAME,SCHEMA_NAME=,DEFAULT_CHARACTER_SET_NAME,DEFAULT_COLLATION_NAME,SQL_PATH,DEFAULT_ENCRYPTION", listSchemata},
		"tables": {`TABLE_CATALOG,TABLE_SCHEMA=,TABLE_NAME=,TABLE_TYPE,ENGINE,VERSION-,ROW_FORMAT,TABLE_ROWS#,AVG_ROW_LENGTH#,DATA_LENGTH#,
			MAX_DATA_LENGTH#,INDEX_LENGTH#,DATA_FREE#,AUTO_INCREMENT#,CREATE_TIME@,UPDATE_TIME@,CHECK_TIME@,TABLE_COLLATION,CHECKSUM-,
			CREATE_OPTIONS,TABLE_COMMENT`, withSystemTables(listRelations(describeTable, describeViewAsTable), describeSystemTable)},
		"columns": {`TABLE_CATALOG,TABLE_SCHEMA=,TABLE_NAME=,COLUMN_NAME,ORDINAL_POSITION#,COLUMN_DEFAULT=,IS_NULLABLE,DATA_TYPE,
			CHARACTER_MAXIMUM_LENGTH-,CHARACTER_OCTET_LENGTH-,NUMERIC_PRECISION#,NUMERIC_SCALE#,DATETIME_PRECISION#,CHARACTER_SET_NAME,
			COLLATION_NAME,COLUMN_TYPE,COLUMN_KEY,EXTRA,PRIVILEGES,COLUMN_COMMENT,GENERATION_EXPRESSION,SRS_ID#`,
			withSystemTables(listRelations(describeColumns, describeViewColumns), describeColumns)},
		"statistics": {`TABLE_CATALOG,TABLE_SCHEMA=,TABLE_NAME=,NON_UNIQUE-,INDEX_SCHEMA=,INDEX_NAME,SEQ_IN_INDEX#,COLUMN_NAME,COLLATION,
			CARDINALITY#,SUB_PART-,PACKED,NULLABLE,INDEX_TYPE,COMMENT,INDEX_COMMENT,IS_VISIBLE,EXPRESSION`, listRelations(describeIndexes, nil)},
		"transload_key_types": {"TABLE_SCHEMA=,TABLE_NAME=,COLUMN_NAME,COLUMN_TYPE,COLLATION_NAME", listRelations(describeKeyTypes, nil)},
		"table_constraints": {"CONSTRAINT_CATALOG,CONSTRAINT_SCHEMA=,CONSTRAINT_NAME,TABLE_SCHEMA=,TABLE_NAME=,CONSTRAINT_TYPE,ENFORCED",
			listRelations(describeConstraints, nil)},
		"key_column_usage": {`CONSTRAINT_CATALOG,CONSTRAINT_SCHEMA=,CONSTRAINT_NAME,TABLE_CATALOG,TABLE_SCHEMA=,TABLE_NAME=,COLUMN_NAME,
			ORDINAL_POSITION#,POSITION_IN_UNIQUE_CONSTRAINT#,REFERENCED_TABLE_SCHEMA=,REFERENCED_TABLE_NAME=,REFERENCED_COLUMN_NAME`,
			listRelations(describeKeyColumns, nil)},
		"referential_constraints": {`CONSTRAINT_CATALOG,CONSTRAINT_SCHEMA=,CONSTRAINT_NAME,UNIQUE_CONSTRAINT_CATALOG,UNIQUE_CONSTRAINT_SCHEMA=,
			UNIQUE_CONSTRAINT_NAME,MATCH_OPTION,UPDATE_RULE,DELETE_RULE,TABLE_NAME=,REFERENCED_TABLE_NAME=`, listRelations(describeForeignKeys, nil)},
		"check_constraints": {"CONSTRAINT_CATALOG,CONSTRAINT_SCHEMA=,CONSTRAINT_NAME,CHECK_CLAUSE", listRelations(describeChecks, nil)},
		"partitions": {`TABLE_CATALOG,TABLE_SCHEMA=,TABLE_NAME=,PARTITION_NAME,SUBPARTITION_NAME,PARTITION_ORDINAL_POSITION#,
			SUBPARTITION_ORDINAL_POSITION#,PARTITION_METHOD,SUBPARTITION_METHOD,PARTITION_EXPRESSION,SUBPARTITION_EXPRESSION,PARTITION_DESCRIPTION,
			TABLE_ROWS#,AVG_ROW_LENGTH#,DATA_LENGTH#,MAX_DATA_LENGTH#,INDEX_LENGTH#,DATA_FREE#,CREATE_TIME@,UPDATE_TIME@,CHECK_TIME@,CHECKSUM-,
			PARTITION_COMMENT,NODEGROUP,TABLESPACE_NAME`, listRelations(describePartitions, nil)},
		"st_geometry_columns":                   {"TABLE_CATALOG,TABLE_SCHEMA=,TABLE_NAME=,COLUMN_NAME,SRS_NAME,SRS_ID#,GEOMETRY_TYPE_NAME", listRelations(describeGeometryColumns, nil)},
		"user_attributes":                       {"USER=,HOST,ATTRIBUTE=", listAccounts(false, describeAccountMetadata)},
		"transload_implicit_execute":            {"USER=,HOST", listAccounts(false, describeImplicitExecute)},
		"user_privileges":                       {"GRANTEE,TABLE_CATALOG,PRIVILEGE_TYPE,IS_GRANTABLE", listPrivileges(accounts.GlobalLevel)},
		"schema_privileges":                     {"GRANTEE,TABLE_CATALOG,TABLE_SCHEMA,PRIVILEGE_TYPE,IS_GRANTABLE", listPrivileges(accounts.DatabaseLevel)},
		"table_privileges":                      {"GRANTEE,TABLE_CATALOG,TABLE_SCHEMA,TABLE_NAME,PRIVILEGE_TYPE,IS_GRANTABLE", listPrivileges(accounts.TableLevel)},
		"column_privileges":                     {"GRANTEE,TABLE_CATALOG,TABLE_SCHEMA,TABLE_NAME,COLUMN_NAME,PRIVILEGE_TYPE,IS_GRANTABLE", listPrivileges(accounts.ColumnLevel)},
		"engines":                               {"ENGINE,SUPPORT,COMMENT,TRANSACTIONS,XA,SAVEPOINTS", listEngines},
		"character_sets":                        {"CHARACTER_SET_NAME,DEFAULT_COLLATE_NAME,DESCRIPTION,MAXLEN#", listCollations(describeCharacterSet)},
		"collations":                            {"COLLATION_NAME,CHARACTER_SET_NAME,ID#,IS_DEFAULT,IS_COMPILED,SORTLEN#,PAD_ATTRIBUTE", listCollations(describeCollation)},
		"collation_character_set_applicability": {"COLLATION_NAME,CHARACTER_SET_NAME", listCollations(describeCollation)},
		"views": {`TABLE_CATALOG,TABLE_SCHEMA=,TABLE_NAME=,VIEW_DEFINITION,CHECK_OPTION,IS_UPDATABLE,DEFINER,SECURITY_TYPE,
			CHARACTER_SET_CLIENT,COLLATION_CONNECTION`, listRelations(nil, describeView)},
		"triggers": {`TRIGGER_CATALOG,TRIGGER_SCHEMA=,TRIGGER_NAME,EVENT_MANIPULATION,EVENT_OBJECT_CATALOG,EVENT_OBJECT_SCHEMA=,
			EVENT_OBJECT_TABLE=,ACTION_ORDER#,ACTION_CONDITION,ACTION_STATEMENT,ACTION_ORIENTATION,ACTION_TIMING,ACTION_REFERENCE_OLD_TABLE,
			ACTION_REFERENCE_NEW_TABLE,ACTION_REFERENCE_OLD_ROW,ACTION_REFERENCE_NEW_ROW,CREATED@,SQL_MODE,DEFINER,CHARACTER_SET_CLIENT,
			COLLATION_CONNECTION,DATABASE_COLLATION`, listRelations(describeTriggers, nil)},
		"routines": {`SPECIFIC_NAME,ROUTINE_CATALOG,ROUTINE_SCHEMA=,ROUTINE_NAME,ROUTINE_TYPE,DATA_TYPE,CHARACTER_MAXIMUM_LENGTH-,
			CHARACTER_OCTET_LENGTH-,NUMERIC_PRECISION#,NUMERIC_SCALE#,DATETIME_PRECISION#,CHARACTER_SET_NAME,COLLATION_NAME,DTD_IDENTIFIER,
			ROUTINE_BODY,ROUTINE_DEFINITION,EXTERNAL_NAME,EXTERNAL_LANGUAGE,PARAMETER_STYLE,IS_DETERMINISTIC,SQL_DATA_ACCESS,SQL_PATH,
			SECURITY_TYPE,CREATED@,LAST_ALTERED@,SQL_MODE,ROUTINE_COMMENT,DEFINER,CHARACTER_SET_CLIENT,COLLATION_CONNECTION,DATABASE_COLLATION`,
			listRoutines(describeRoutine)},
		"parameters": {`SPECIFIC_CATALOG,SPECIFIC_SCHEMA=,SPECIFIC_NAME,ORDINAL_POSITION#,PARAMETER_MODE,PARAMETER_NAME,DATA_TYPE,
			CHARACTER_MAXIMUM_LENGTH-,CHARACTER_OCTET_LENGTH-,NUMERIC_PRECISION#,NUMERIC_SCALE#,DATETIME_PRECISION#,CHARACTER_SET_NAME,
			COLLATION_NAME,DTD_IDENTIFIER,ROUTINE_TYPE`, listRoutines(describeParameters)},
		"processlist":         {"ID#,USER,HOST,DB,COMMAND,TIME-,STATE,INFO", listProcessRows},
		"keywords":            newReferenceTable("keywords", "WORD,RESERVED-"),
		"st_units_of_measure": newReferenceTable("st_units_of_measure", "UNIT_NAME,UNIT_TYPE,CONVERSION_FACTOR,DESCRIPTION"),
		"st_spatial_reference_systems": newReferenceTable("st_spatial_reference_systems",
			"SRS_NAME,SRS_ID#,ORGANIZATION,ORGANIZATION_COORDSYS_ID#,DEFINITION,DESCRIPTION"),
		"column_statistics": {"SCHEMA_NAME=,TABLE_NAME=,COLUMN_NAME,HISTOGRAM", listNoRows},
		"events": {`EVENT_CATALOG,EVENT_SCHEMA=,EVENT_NAME,DEFINER,TIME_ZONE,EVENT_BODY,EVENT_DEFINITION,EVENT_TYPE,EXECUTE_AT@,INTERVAL_VALUE,
			INTERVAL_FIELD,SQL_MODE,STARTS@,ENDS@,STATUS,ON_COMPLETION,CREATED@,LAST_ALTERED@,LAST_EXECUTED@,EVENT_COMMENT,ORIGINATOR#,
			CHARACTER_SET_CLIENT,COLLATION_CONNECTION,DATABASE_COLLATION`, listEvents},
		"files": {`FILE_ID-,FILE_NAME,FILE_TYPE,TABLESPACE_NAME,TABLE_CATALOG,TABLE_SCHEMA,TABLE_NAME,LOGFILE_GROUP_NAME,LOGFILE_GROUP_NUMBER-,ENGINE,
			FULLTEXT_KEYS,DELETED_ROWS,UPDATE_COUNT,FREE_EXTENTS-,TOTAL_EXTENTS-,EXTENT_SIZE-,INITIAL_SIZE-,MAXIMUM_SIZE-,AUTOEXTEND_SIZE-,
			CREATION_TIME,LAST_UPDATE_TIME,LAST_ACCESS_TIME,RECOVER_TIME,TRANSACTION_COUNTER,VERSION-,ROW_FORMAT,TABLE_ROWS,AVG_ROW_LENGTH,
			DATA_LENGTH,MAX_DATA_LENGTH,INDEX_LENGTH,DATA_FREE-,CREATE_TIME,UPDATE_TIME,CHECK_TIME,CHECKSUM,STATUS,EXTRA`, listNoRows},
		"plugins": {`PLUGIN_NAME,PLUGIN_VERSION,PLUGIN_STATUS,PLUGIN_TYPE,PLUGIN_TYPE_VERSION,PLUGIN_LIBRARY,PLUGIN_LIBRARY_VERSION,PLUGIN_AUTHOR,
			PLUGIN_DESCRIPTION,PLUGIN_LICENSE,LOAD_OPTION`, listNoRows},
		"tablespaces": {`TABLESPACE_NAME,ENGINE,TABLESPACE_TYPE,LOGFILE_GROUP_NAME,EXTENT_SIZE#,AUTOEXTEND_SIZE#,MAXIMUM_SIZE#,NODEGROUP_ID#,
			TABLESPACE_COMMENT`, listNoRows},
	}
}

// listing collects the rows of one system table.
type listing struct {
	*source
	ctx    *expression.Context
	schema *catalog.Catalog
	// access is nil if everything is visible.
	access *accounts.Access
	rows   []expression.Row
}

func (s *source) newListing(ctx *expression.Context) (l *listing, err error) {
	l = &listing{source: s, ctx: ctx}
	if l.schema, err = s.GetCatalog(ctx); err == nil {
		l.access, err = s.GetAccess()
	}
	return l, err
}

func (l *listing) add(values ...any) { l.rows = append(l.rows, values) }

func (l *listing) isListed(databaseName, name string) bool {
	foldName := l.schema.NameCase.FoldName // The tables of information_schema have uppercase names.
	isSelected := (l.listed.Database == "" || l.listed.Database == databaseName) && (l.listed.Name == "" || foldName(l.listed.Name) == foldName(name))
	return isSelected && l.acceptsName(databaseName, name) && (l.access == nil || l.access.CanSeeTable(databaseName, name))
}

func listSchemata(ctx *expression.Context, s *source) ([]expression.Row, error) {
	l, err := s.newListing(ctx)
	if err != nil {
		return nil, err
	}
	databases := slices.Clone(l.schema.Databases())
	for name := range maps.Keys(systemTables) {
		databases = append(databases, &catalog.Database{Name: name, Collation: catalog.CollationUTF8MB3General})
	}
	slices.SortFunc(databases, func(a, b *catalog.Database) int { return strings.Compare(a.Name, b.Name) })
	for _, listed := range databases {
		if l.access == nil || listed.Name == binder.InformationSchema || l.access.CanSeeDatabase(listed.Name) {
			l.add("def", listed.Name, listed.Collation.CharsetName(), listed.Collation.Name(), nil, "NO")
		}
	}
	return l.rows, nil
}

// listRelations describes each visible table and view. Either function may be nil.
func listRelations(describeTable func(*listing, *catalog.Table), describeView func(*listing, *catalog.Object)) func(*expression.Context, *source) ([]expression.Row, error) {
	return func(ctx *expression.Context, s *source) ([]expression.Row, error) {
		l, err := s.newListing(ctx)
		if err != nil {
			return nil, err
		}
		if table := s.FindTemporaryTable(s.listed.Database, s.listed.Name); table != nil && describeTable != nil && !s.listsStoredTables {
			describeTable(l, table)
			return l.rows, nil
		}
		if describeTable != nil {
			for _, table := range l.listCandidateTables() {
				if l.isListed(table.Database, table.Name) {
					describeTable(l, table)
				}
			}
		}
		if describeView != nil {
			for _, view := range l.listCandidateViews() {
				if view.Kind == catalog.ObjectView && l.isListed(view.Database, view.Name) {
					describeView(l, view)
				}
			}
		}
		return l.rows, nil
	}
}

// listCandidateTables returns at least the tables that l.listed selects.
func (l *listing) listCandidateTables() []*catalog.Table {
	switch {
	case l.listed.Database == "":
		return l.schema.AllTables()
	case l.listed.Name == "":
		return l.schema.Tables(l.listed.Database)
	}
	if table := l.schema.Table(l.listed.Database, l.listed.Name); table != nil {
		return []*catalog.Table{table}
	}
	return nil
}

// listCandidateViews returns at least the views that l.listed selects, and possibly other objects.
func (l *listing) listCandidateViews() []*catalog.Object {
	if l.listed.Database == "" || l.listed.Name == "" {
		return l.schema.AllObjects()
	}
	if view := l.schema.Object(catalog.ObjectView, l.listed.Database, l.listed.Name); view != nil {
		return []*catalog.Object{view}
	}
	return nil
}

// withSystemTables adds the tables of the system databases to the result of list.
func withSystemTables(list func(*expression.Context, *source) ([]expression.Row, error), describe func(*listing, *catalog.Table)) func(*expression.Context, *source) ([]expression.Row, error) {
	return func(ctx *expression.Context, s *source) ([]expression.Row, error) {
		l, err := s.newListing(ctx)
		if err == nil {
			l.rows, err = list(ctx, s)
		}
		for _, table := range ListDefinitions() {
			if err == nil && l.isListed(table.Database, table.Name) {
				describe(l, table)
			}
		}
		return l.rows, err
	}
}
