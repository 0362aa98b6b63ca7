package schemachange

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	// ScopeRecordName is the record that limits the databases that client DDL may name. It exists while
	// the old source follows the cluster: that server has databases that the cluster lacks, so even a
	// statement without effect here, such as DROP DATABASE IF EXISTS, could destroy data there.
	ScopeRecordName    = "ddl_scope"
	scopeRecordVersion = 1
)

// Scope is the content of the record ScopeRecordName.
type Scope struct {
	Version int `json:"version"`
	// Allowed is empty to allow every database that is not in Denied.
	Allowed []string `json:"allowed,omitempty"`
	// Denied names are in lower case and match in any case.
	Denied []string `json:"denied,omitempty"`
	// ExcludedTables exist only on the old source.
	ExcludedTables []ddl.Name `json:"excluded_tables,omitempty"`
	// DisabledEngines is the source's disabled_storage_engines, in upper case.
	DisabledEngines []string `json:"disabled_engines,omitempty"`
	// IsMySQL57 limits DDL to the statements that are portable to that version.
	IsMySQL57 bool `json:"is_mysql57,omitempty"`
	// IsMariaDB limits DDL to the same statements.
	IsMariaDB bool `json:"is_mariadb,omitempty"`
	ddl.SourceLimits
}

// Encode returns a value for the record ScopeRecordName.
func (s Scope) Encode() ([]byte, error) {
	s.Version = scopeRecordVersion
	return json.Marshal(s)
}

// DecodeScope is the inverse of Scope.Encode.
func DecodeScope(encoded []byte) (*Scope, error) {
	var scope Scope
	if err := json.Unmarshal(encoded, &scope); err != nil || scope.Version != scopeRecordVersion {
		return nil, fmt.Errorf("record %s is not of version %d", ScopeRecordName, scopeRecordVersion)
	}
	return &scope, nil
}

func (e *execution) isReplayed(scope []byte) bool {
	return scope != nil && e.Base.Origin == logentry.OriginClient
}

func (s *Scope) checkPortability(sql string) error {
	const format = "this DDL before `transload migrate finish`, because the old source is %s; it can follow only %s"
	switch {
	case s.IsMySQL57 && !ddl.IsPortableToMySQL57(sql):
		return sqlerror.NewUnsupported(format, "MySQL 5.7", ddl.MySQL57Statements)
	case s.IsMariaDB && !ddl.IsPortableToMySQL57(sql):
		return sqlerror.NewUnsupported(format, "MariaDB", ddl.MySQL57Statements)
	}
	return nil
}

// checkScope refuses a client's statement that is out of scope, and makes transaction depend on the scope.
func (e *execution) checkScope(ctx context.Context, transaction *logentry.Transaction, result *ddl.Result, encoded []byte) error {
	if transaction.Origin != logentry.OriginClient {
		return nil
	}
	transaction.Conditions.Records = append(slices.Clone(transaction.Conditions.Records), logentry.RecordWrite{Name: ScopeRecordName, Value: encoded})
	if encoded == nil {
		return nil
	}
	scope, err := DecodeScope(encoded)
	if err != nil {
		return err
	}
	if err := scope.checkPortability(e.SQL); err != nil {
		return err
	}
	if err := cmp.Or(e.checkEngines(transaction.Catalog, scope.DisabledEngines), scope.CheckTimeZone(transaction.Statement.TimeZone)); err != nil {
		return err
	}
	if result.HasModeDependentIndexOrder() && !strings.Contains(transaction.Statement.SQLMode, "STRICT_") {
		return sqlerror.NewUnsupported("adding a unique index on a string function while copying a table with other expressions before `transload migrate finish`, " +
			"because the old source would order its unique indexes differently; add the index in its own statement")
	}
	classification, err := ddl.Classify(e.Session, e.SQL)
	if err != nil {
		return err
	}
	if err := scope.CheckWords(transaction.Statement.SQL, lexer.ParseMode(e.Session.SQLMode), classification.NamesTables()); err != nil {
		return err
	}
	for _, target := range classification.Targets {
		if scope.IsMariaDB && classification.Action == ddl.ActionRename && target.Database != classification.Targets[0].Database {
			return sqlerror.NewUnsupported("RENAME TABLE in several databases before `transload migrate finish`, because MariaDB moves no table with the fence's triggers")
		}
		if slices.Contains(scope.Denied, strings.ToLower(target.Database)) || (len(scope.Allowed) > 0 && !slices.Contains(scope.Allowed, target.Database)) {
			return sqlerror.New(sqlerror.OptionPrevents, "Database %s was not migrated, and the old source would execute this statement on its own "+
				"database of that name; run `transload migrate finish` first", catalog.QuoteIdentifier(target.Database))
		}
	}
	if err := cmp.Or(e.rejectLocalDefiners(transaction.Catalog), rejectMissingRoot(classification, transaction.Catalog, &scope.SourceLimits)); err != nil {
		return err
	}
	for _, excluded := range scope.ExcludedTables {
		dropsDatabase := classification.Object == ddl.ObjectDatabase && classification.Action == ddl.ActionDrop && classification.Targets[0].Database == excluded.Database
		if dropsDatabase || (classification.NamesTables() && slices.Contains(slices.Concat(classification.Targets, classification.References), excluded)) {
			return sqlerror.New(sqlerror.OptionPrevents, "Table %s was not migrated, and the old source would execute this statement on its own "+
				"table of that name; run `transload migrate finish` first", catalog.QuoteQualifiedName(excluded.Database, excluded.Name))
		}
	}
	return cmp.Or(scope.CheckExternalReferences(e.epoch.State().Catalog, transaction.Catalog, classification.Action), scope.CheckExpressions(result, &e.Session),
		ddl.CheckEventLiterals(transaction.Catalog, &e.Session), scope.CheckExternalObjects(classification, transaction.Catalog), scope.CheckRowFormats(e.epoch.State().Catalog, transaction.Catalog),
		e.checkRowCounts(ctx, transaction.Catalog, &scope.SourceLimits))
}

// checkRowCounts refuses a change after which a table has more rows than the old source can hold.
func (e *execution) checkRowCounts(ctx context.Context, change *catalog.Change, limits *ddl.SourceLimits) error {
	for _, table := range change.PutTables {
		limit := limits.GetMaxRowCount(table)
		if limit == 0 {
			continue
		}
		if count, err := e.epoch.CountRows(ctx, table); err != nil || count > limit {
			return cmp.Or(err, commit.NewRowLimitError(table, limit))
		}
	}
	return nil
}

// checkEngines refuses a change that gives a table one of disabledEngines.
func (e *execution) checkEngines(change *catalog.Change, disabledEngines []string) error {
	if change == nil {
		return nil
	}
	for _, table := range change.PutTables {
		previous := e.epoch.State().Catalog.TableByID(table.ID)
		if slices.Contains(disabledEngines, strings.ToUpper(table.Engine)) && (previous == nil || previous.Engine != table.Engine) {
			return sqlerror.NewUnsupported("ENGINE=%s before `transload migrate finish`, because the old source has disabled it", table.Engine)
		}
	}
	return nil
}
