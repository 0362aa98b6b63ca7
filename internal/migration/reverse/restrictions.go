package reverse

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func readSourceRestrictions(ctx context.Context, conn *source.Conn, selection source.Selection) (state.SourceRestrictions, error) {
	if conn.Profile().HasMariaDBSyntax { // The cluster refuses every statement that the others concern.
		limits, err := readSourceLimits(ctx, conn, selection)
		return state.SourceRestrictions{SourceLimits: limits}, err
	}
	row, err := conn.QueryRow(ctx, "SELECT UPPER(@@global.disabled_storage_engines), "+
		"EXISTS (SELECT 1 FROM information_schema.PLUGINS WHERE PLUGIN_NAME = '"+accounts.NativePlugin+"' AND PLUGIN_STATUS = 'ACTIVE'), "+
		"EXISTS (SELECT 1 FROM performance_schema.global_variables WHERE VARIABLE_NAME LIKE 'validate_password_length' AND VARIABLE_VALUE > 0)", 3)
	if err != nil {
		return state.SourceRestrictions{}, err
	}
	grantRules, err := readGrantRules(ctx, conn)
	if err != nil {
		return state.SourceRestrictions{}, err
	}
	limits, err := readSourceLimits(ctx, conn, selection)
	return state.SourceRestrictions{
		DisabledEngines: strings.Fields(strings.ReplaceAll(row[0], ",", " ")), LacksNativePassword: row[1] == "0", ValidatesPasswords: row[2] == "1",
		GrantRules: grantRules, SourceLimits: limits,
	}, err
}

func readSourceLimits(ctx context.Context, conn *source.Conn, selection source.Selection) (ddl.SourceLimits, error) {
	limits := ddl.SourceLimits{DivisionScaleIncrement: new(int), DefaultWeekFormat: new(int)}
	row, err := conn.QueryRow(ctx, "SELECT @@innodb_page_size, @@global.max_heap_table_size, @@global.div_precision_increment, "+
		"@@global.default_week_format, "+conn.Profile().FormatVariable("block_encryption_mode")+", @@global.innodb_file_per_table = 0", 6)
	if err != nil {
		return limits, err
	}
	// The whole time zone database has more names. An account without access to this table leaves them unknown.
	const maxListedZoneCount = 400
	if rows, err := conn.Query(ctx, "SELECT Name FROM mysql.time_zone_name"); err == nil && len(rows) <= maxListedZoneCount {
		limits.TimeZones = new(append([]string{}, slices.Concat(rows...)...))
	}
	_, err = fmt.Sscan(strings.Join(row, " "), &limits.PageSize, &limits.MaxHeapTableSize, limits.DivisionScaleIncrement, limits.DefaultWeekFormat, &limits.BlockEncryptionMode,
		&limits.UsesSystemTablespace)
	if err == nil {
		err = cmp.Or(readUnavailableWords(ctx, conn, &limits), readAccountLimits(ctx, conn, &limits))
	}
	if err == nil {
		limits.ExternalObjects, err = readExternalObjects(ctx, conn, selection.ExcludedTables)
	}
	if err == nil {
		limits.ExternalReferences, err = ReadExternalReferences(ctx, conn, selection)
	}
	return limits, err
}

// readAccountLimits sets GrantsRoutinePrivileges of limits, and RootHosts if the account may read them.
func readAccountLimits(ctx context.Context, conn *source.Conn, limits *ddl.SourceLimits) error {
	if rows, err := conn.Query(ctx, "SELECT LOWER(Host) FROM mysql.user WHERE User = 'root'"); err == nil {
		limits.RootHosts = new(append([]string{}, slices.Concat(rows...)...))
	}
	value, err := conn.ReadVariable(ctx, "automatic_sp_privileges")
	limits.GrantsRoutinePrivileges = new(value == "1")
	return err
}

func readExternalObjects(ctx context.Context, conn *source.Conn, excludedTables source.TableNames) (objects []ddl.ExternalObject, err error) {
	var queries []string
	for _, table := range excludedTables {
		queries = append(queries, fmt.Sprintf("SELECT 'TRIGGER', TRIGGER_SCHEMA, TRIGGER_NAME FROM information_schema.TRIGGERS WHERE EVENT_OBJECT_SCHEMA = %s AND EVENT_OBJECT_TABLE = %s",
			catalog.QuoteString(table.Database), catalog.QuoteString(table.Name)),
			fmt.Sprintf("SELECT CONSTRAINT_TYPE, TABLE_SCHEMA, CONSTRAINT_NAME FROM information_schema.TABLE_CONSTRAINTS WHERE TABLE_SCHEMA = %s AND TABLE_NAME = %s "+
				"AND CONSTRAINT_TYPE IN ('FOREIGN KEY', 'CHECK')", catalog.QuoteString(table.Database), catalog.QuoteString(table.Name)))
	}
	rowSets, err := conn.QueryAll(ctx, queries)
	for _, row := range slices.Concat(rowSets...) {
		objects = append(objects, ddl.ExternalObject{Kind: row[0], Name: ddl.Name{Database: row[1], Name: row[2]}})
	}
	return objects, err
}

// readUnavailableWords sets ReservedWords and MissingFunctions of limits.
func readUnavailableWords(ctx context.Context, conn *source.Conn, limits *ddl.SourceLimits) error {
	// Only some releases reject these words as names, and not all of those mark them in information_schema.KEYWORDS.
	for _, word := range []string{"CUBE", "EXTERNAL", "MANUAL", "PARALLEL", "QUALIFY", "SETS", "TABLESAMPLE"} {
		if _, err := conn.Query(ctx, "SELECT 1 AS "+word); source.GetErrorNumber(err) == sqlerror.ParseError {
			limits.ReservedWords = append(limits.ReservedWords, word)
		} else if err != nil {
			return err
		}
	}
	if limits.ReservedWords = append(limits.ReservedWords, conn.Profile().ReservedWords...); !conn.Profile().HasNewerReservedWords {
		return nil
	}
	limits.MissingFunctions = conn.Profile().MissingFunctions
	rows, err := conn.Query(ctx, "SELECT WORD FROM information_schema.KEYWORDS WHERE RESERVED")
	limits.ReservedWords = slices.DeleteFunc(append(limits.ReservedWords, slices.Concat(rows...)...), func(word string) bool { return lexer.Token{Kind: lexer.Word, Text: word}.IsReserved() })
	return err
}

// CheckAccountChange refuses the transaction of an account statement that the old source would refuse, and adapts any other to the reverse stream.
func CheckAccountChange(applied *statemachine.State, session accounts.Session, transaction *logentry.Transaction) error {
	current, err := state.Read(applied)
	if err != nil || current.Reverse == nil || transaction.Statement == nil {
		return err
	}
	if name := current.GetPortableSourceName(); name != "" {
		return sqlerror.NewUnsupported("account statements before `transload migrate finish`, because the old source is %s", name)
	}
	if reachesSource, err := routeAccountChange(&current, applied, session, transaction); err != nil || !reachesSource {
		return err
	}
	const reason = "before `transload migrate finish`, because the old source would refuse it"
	restrictions := current.Reverse.Restrictions
	if restrictions.LacksNativePassword && strings.Contains(transaction.Statement.SQL, "IDENTIFIED WITH '"+accounts.NativePlugin+"'") {
		return sqlerror.NewUnsupported("%s %s", accounts.NativePlugin, reason)
	}
	if strings.Contains(transaction.Statement.SQL, binlogserver.ReverseUser) {
		return sqlerror.NewUnsupported("a statement on the account %s before `transload migrate finish`, because the old source connects with it", binlogserver.ReverseUser)
	}
	if cause := findRejectedGrantClause(restrictions.GrantRules, transaction.Statement.SQL, session.Mode); cause != "" {
		return sqlerror.NewUnsupported("%s %s", cause, reason)
	}
	if !restrictions.ValidatesPasswords {
		return nil
	}
	isAdded, err := addsEmptyPassword(applied, transaction)
	if isAdded {
		return sqlerror.NewUnsupported("an empty password %s", reason)
	}
	return err
}

func addsEmptyPassword(applied *statemachine.State, transaction *logentry.Transaction) (bool, error) {
	before, err := accounts.Load(applied.Records)
	if err != nil {
		return false, err
	}
	after, err := before.ApplyTransaction(transaction)
	if err != nil {
		return false, err
	}
	for previous, account := range after.ScanChanges(before) {
		if account == nil || len(account.Credential) > 0 {
			continue
		}
		if isRole := account.Locked && account.PasswordExpired; previous == nil && !isRole || previous != nil && len(previous.Credential) > 0 {
			return true, nil
		}
	}
	return false, nil
}
