package reverse

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func readSourceRestrictions(ctx context.Context, conn *source.Conn, selection source.Selection) (state.SourceRestrictions, error) {
	row, err := conn.QueryRow(ctx, "SELECT UPPER(@@global.disabled_storage_engines), "+
		"EXISTS (SELECT 1 FROM information_schema.PLUGINS WHERE PLUGIN_NAME = '"+accounts.NativePlugin+"' AND PLUGIN_STATUS = 'ACTIVE'), "+
		"EXISTS (SELECT 1 FROM performance_schema.global_variables WHERE VARIABLE_NAME LIKE 'validate_password_length' AND VARIABLE_VALUE > 0)", 3)
	if err != nil {
		return state.SourceRestrictions{}, err
	}
	limits, err := readSourceLimits(ctx, conn, selection)
	return state.SourceRestrictions{
		DisabledEngines: strings.Fields(strings.ReplaceAll(row[0], ",", " ")), LacksNativePassword: row[1] == "0", ValidatesPasswords: row[2] == "1",
		SourceLimits: limits,
	}, err
}

func readSourceLimits(ctx context.Context, conn *source.Conn, selection source.Selection) (ddl.SourceLimits, error) {
	limits := ddl.SourceLimits{DivisionScaleIncrement: new(int), DefaultWeekFormat: new(int)}
	row, err := conn.QueryRow(ctx, "SELECT @@innodb_page_size, @@global.max_heap_table_size, @@global.div_precision_increment, "+
		"@@global.default_week_format, @@global.block_encryption_mode", 5)
	if err != nil {
		return limits, err
	}
	// The whole time zone database has more names. An account without access to this table leaves them unknown.
	const maxListedZoneCount = 400
	if rows, err := conn.Query(ctx, "SELECT Name FROM mysql.time_zone_name"); err == nil && len(rows) <= maxListedZoneCount {
		limits.TimeZones = new(append([]string{}, slices.Concat(rows...)...))
	}
	_, err = fmt.Sscan(strings.Join(row, " "), &limits.PageSize, &limits.MaxHeapTableSize, limits.DivisionScaleIncrement, limits.DefaultWeekFormat, &limits.BlockEncryptionMode)
	if err == nil {
		err = readUnavailableWords(ctx, conn, &limits)
	}
	if err != nil || len(selection.Databases)+len(selection.ExcludedTables) == 0 {
		return limits, err
	}
	rows, err := conn.Query(ctx, "SELECT DISTINCT TABLE_SCHEMA, TABLE_NAME, REFERENCED_TABLE_SCHEMA, REFERENCED_TABLE_NAME, REFERENCED_COLUMN_NAME "+
		"FROM information_schema.KEY_COLUMN_USAGE WHERE REFERENCED_TABLE_NAME IS NOT NULL")
	for _, row := range rows {
		reference := ddl.ExternalReference{Parent: ddl.Name{Database: row[2], Name: row[3]}, Column: row[4]}
		if !selection.IncludesTable(ddl.Name{Database: row[0], Name: row[1]}) && selection.IncludesTable(reference.Parent) && !slices.Contains(limits.ExternalReferences, reference) {
			limits.ExternalReferences = append(limits.ExternalReferences, reference)
		}
	}
	return limits, err
}

// readUnavailableWords sets ReservedWords and MissingFunctions of limits.
func readUnavailableWords(ctx context.Context, conn *source.Conn, limits *ddl.SourceLimits) error {
	const firstNewerVersion, firstVersionWithoutClassicHashes = 90000, 90600
	// Only some releases reject these words as names, and not all of those mark them in information_schema.KEYWORDS.
	for _, word := range []string{"CUBE", "EXTERNAL", "MANUAL", "PARALLEL", "QUALIFY", "SETS", "TABLESAMPLE"} {
		if _, err := conn.Query(ctx, "SELECT 1 AS "+word); source.GetErrorNumber(err) == sqlerror.ParseError {
			limits.ReservedWords = append(limits.ReservedWords, word)
		} else if err != nil {
			return err
		}
	}
	if conn.VersionNumber() < firstNewerVersion {
		return nil
	}
	if conn.VersionNumber() >= firstVersionWithoutClassicHashes {
		limits.MissingFunctions = []string{"MD5", "SHA", "SHA1"}
	}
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
	if current.SourceIsMySQL57 {
		return sqlerror.NewUnsupported("account statements before `transload migrate finish`, because the old source is MySQL 5.7")
	}
	if reachesSource, err := routeAccountChange(current.Reverse, applied, session, transaction); err != nil || !reachesSource {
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
	if !restrictions.ValidatesPasswords {
		return nil
	}
	index := slices.IndexFunc(transaction.Records, func(write logentry.RecordWrite) bool { return write.Name == accounts.RecordName })
	isAdded, err := addsEmptyPassword(applied.Record(accounts.RecordName), transaction.Records[index].Value)
	if isAdded {
		return sqlerror.NewUnsupported("an empty password %s", reason)
	}
	return err
}

func addsEmptyPassword(encodedBefore, encodedAfter []byte) (bool, error) {
	before, err := accounts.Decode(encodedBefore)
	if err != nil {
		return false, err
	}
	after, err := accounts.Decode(encodedAfter)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(after.List(), func(account *accounts.Account) bool {
		if previous := before.Lookup(account.Name); previous != nil {
			return len(account.Credential) == 0 && len(previous.Credential) > 0
		}
		isRole := account.Locked && account.PasswordExpired
		return len(account.Credential) == 0 && !isRole
	}), nil
}

// CheckSourceSyntax refuses a view or stored program that the old source cannot parse.
// A source that does not answer in time refuses nothing, so that the cluster does not depend on it.
func CheckSourceSyntax(ctx context.Context, applied *statemachine.State, sqlMode, text string) error {
	const timeout, errorParseInDigest = 3 * time.Second, 3676
	current, err := state.Read(applied)
	if err != nil || current.Reverse == nil || current.SourceIsMySQL57 || current.ServerUUID != gtid.FormatUUID(applied.ServerUUID) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := source.Connect(ctx, current.Source)
	if err == nil {
		defer conn.Close()
		// The parser needs some default database, and the source may not have created the statement's yet.
		err = conn.Execute(ctx, "USE mysql", "SET sql_mode = "+catalog.QuoteString(sqlMode), fmt.Sprintf("SET @digest = STATEMENT_DIGEST(_utf8mb4 x'%x')", text))
	}
	if source.GetErrorNumber(err) == errorParseInDigest {
		_, cause, _ := strings.Cut(err.Error(), "digest function: ")
		// The parser's other errors may depend on the default database.
		if strings.Contains(cause, "error in your SQL syntax") || strings.Contains(cause, "Unknown system variable") {
			return ddl.NewReplayError("a statement that MySQL cannot parse (%s)", cause)
		}
	}
	return nil
}
