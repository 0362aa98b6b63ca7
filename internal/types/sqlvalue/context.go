package sqlvalue

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/binaryjson"
)

// Mode holds the parts of sql_mode that change results.
type Mode struct {
	Strict, NoZeroDate, NoZeroInDate, AllowInvalidDates, ErrorForDivisionByZero bool
	NoUnsignedSubtraction, TimeTruncateFractional, PadCharToFullLength          bool
	NoBackslashEscapes, RealAsFloat, NoAutoValueOnZero, OnlyFullGroupBy, ANSI   bool
}

// DefaultSQLMode is MySQL's default value of sql_mode.
const DefaultSQLMode = "ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION"

// ParseMode parses a value of sql_mode.
func ParseMode(text string) Mode {
	names := strings.Split(strings.ToUpper(text), ",")
	hasAny := func(candidates ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(candidates, name) })
	}
	return Mode{
		Strict:                 hasAny("STRICT_TRANS_TABLES", "STRICT_ALL_TABLES", "TRADITIONAL"),
		NoZeroDate:             hasAny("NO_ZERO_DATE", "TRADITIONAL"),
		NoZeroInDate:           hasAny("NO_ZERO_IN_DATE", "TRADITIONAL"),
		ErrorForDivisionByZero: hasAny("ERROR_FOR_DIVISION_BY_ZERO", "TRADITIONAL"),
		AllowInvalidDates:      hasAny("ALLOW_INVALID_DATES"),
		NoUnsignedSubtraction:  hasAny("NO_UNSIGNED_SUBTRACTION"),
		TimeTruncateFractional: hasAny("TIME_TRUNCATE_FRACTIONAL"),
		PadCharToFullLength:    hasAny("PAD_CHAR_TO_FULL_LENGTH"),
		NoBackslashEscapes:     hasAny("NO_BACKSLASH_ESCAPES"),
		NoAutoValueOnZero:      hasAny("NO_AUTO_VALUE_ON_ZERO"),
		OnlyFullGroupBy:        hasAny("ONLY_FULL_GROUP_BY", "ANSI"),
		ANSI:                   hasAny("ANSI"),
		RealAsFloat:            hasAny("REAL_AS_FLOAT", "ANSI"),
	}
}

// Settings are the session variables that values depend on. An expression that was bound under
// one Mode, Collation or DivisionScaleIncrement must be bound again when that changes.
type Settings struct {
	// HasLocalGlobalTimeZone tells that the global time_zone is not UTC.
	HasLocalGlobalTimeZone bool
	Mode                   Mode
	TimeZone               *time.Location
	// LegacyTimestampDefaults is true if explicit_defaults_for_timestamp is off.
	LegacyTimestampDefaults bool
	// Collation is collation_connection.
	Collation              catalog.Collation
	DivisionScaleIncrement int
	DefaultWeekFormat      int
	GroupConcatMaxLength   int
	// MaxPacketSize is max_allowed_packet, which bounds the result of a string function.
	MaxPacketSize int
	// BlockEncryptionMode is empty for the default.
	BlockEncryptionMode string
	// MySQLVersion, such as 80400, selects among the conversions that differ between MySQL's releases. 0 selects the oldest, which reject the least.
	MySQLVersion int
	// ValidatesIndexLength is true while an index expression is bound to compare its type with MySQL's limits.
	ValidatesIndexLength bool
	// KeepsPlaceholdersAsText is true while a statement is bound whose placeholders have lost the type JSON that MySQL derived for them.
	KeepsPlaceholdersAsText bool
}

// DerivesParameterTypes reports whether MySQLVersion gives each placeholder a type at PREPARE, instead of treating its value as a literal.
func (s *Settings) DerivesParameterTypes() bool { return s.MySQLVersion >= 80022 }

// AddsToParameterAsTime reports whether MySQLVersion converts a placeholder that is the first operand of ADDTIME or SUBTIME to a TIME.
func (s *Settings) AddsToParameterAsTime() bool { return s.MySQLVersion >= 80028 }

// CombinesGrantPatterns reports whether, under an active role, MySQLVersion uses every pattern that matches a database instead of the first.
func (s *Settings) CombinesGrantPatterns() bool { return s.MySQLVersion < 80028 }

// ValidatesAliases reports whether MySQLVersion rejects a string as an alias if utf8mb3 lacks one of its characters.
func (s *Settings) ValidatesAliases() bool { return s.MySQLVersion >= 80000 }

// DeprecatesLogicalSymbols reports whether MySQLVersion warns of &&, || and !.
func (s *Settings) DeprecatesLogicalSymbols() bool { return s.MySQLVersion >= 80017 }

// FoldsComparedConstants reports whether MySQLVersion converts a constant in a condition to the type of the FLOAT(M,D) beside it.
func (s *Settings) FoldsComparedConstants() bool { return s.MySQLVersion >= 80016 }

// ComparesJSONConditions reports whether MySQLVersion compares a JSON condition with the JSON number 0, instead of converting it to a number.
func (s *Settings) ComparesJSONConditions() bool { return s.MySQLVersion >= 80017 }

// LimitsFloatText reports whether MySQLVersion uses scientific notation for a FLOAT or DOUBLE operand whose text is long.
// Index keys, which have no version, use it too.
func (s *Settings) LimitsFloatText() bool { return s.MySQLVersion == 0 || s.MySQLVersion >= 80022 }

// ComparesDatesAsText reports whether MySQLVersion compares the text of a date or time in CASE, and that of a date with a constant that is no date.
// It is false for 0, under which index keys are computed.
func (s *Settings) ComparesDatesAsText() bool { return s.isBefore(80000) }

// SortsGroups reports whether MySQLVersion sorts a grouped query without ORDER BY by its keys.
func (s *Settings) SortsGroups() bool { return s.isBefore(80000) }

// ComparesMixedExtremesAsNumbers reports whether GREATEST and LEAST of MySQLVersion compare a string with a number as numbers.
func (s *Settings) ComparesMixedExtremesAsNumbers() bool { return s.isBefore(80000) }

// DropsScaleOfWideUnions reports whether a UNION of MySQLVersion has no fixed scale for a DOUBLE that needs more than 17 characters.
func (s *Settings) DropsScaleOfWideUnions() bool { return s.isBefore(80000) }

// MatchesPOSIXRegexps reports whether the REGEXP operator of MySQLVersion matches bytes with a POSIX pattern, instead of using ICU.
func (s *Settings) MatchesPOSIXRegexps() bool { return s.isBefore(80000) }

// AcceptsInvalidParsedDays reports whether STR_TO_DATE of MySQLVersion returns a day that its month lacks.
func (s *Settings) AcceptsInvalidParsedDays() bool { return s.isBefore(80035) }

// PadsRoundedNumbers reports whether ROUND and TRUNCATE of MySQLVersion add trailing zeros up to the requested scale.
func (s *Settings) PadsRoundedNumbers() bool { return s.isBefore(80022) }

func (s *Settings) isBefore(version int) bool { return s.MySQLVersion != 0 && s.MySQLVersion < version }

// UnderestimatesReplace reports whether MySQLVersion gives an index on REPLACE a length that some results exceed.
func (s *Settings) UnderestimatesReplace() bool { return s.MySQLVersion >= 80400 }

// validatesASCII reports whether MySQLVersion rejects a byte above 127 in a binary string for an ascii column.
func (s *Settings) validatesASCII() bool { return s.MySQLVersion >= 80022 }

// Warning is one row of SHOW WARNINGS.
type Warning struct {
	IsNote  bool
	Number  uint16
	Message string
}

// Context is the state of one statement. It is not safe for concurrent use.
type Context struct {
	Settings
	// Now is the time at which the statement started.
	Now time.Time
	// IsStrict turns warnings about data into errors. It is set, in strict mode, for INSERT, REPLACE,
	// UPDATE, DELETE and LOAD DATA without IGNORE, and for DDL.
	IsStrict bool
	// IgnoresErrors is true in a statement with IGNORE.
	IgnoresErrors bool
	// IsIndexKey is true while the key of a functional index is computed, which is stored and so must be the same in every release.
	IsIndexKey bool
	// RowNumber is the row that warnings name, counted from 1.
	RowNumber int
	// ReportWarning receives warnings and notes. It may be nil.
	ReportWarning func(Warning)
	// CheckMemory fails if the statement may not allocate byteCount more bytes. It may be nil.
	CheckMemory func(byteCount int) error
	// CheckTimeZone fails if CONVERT_TZ may not use a zone. It may be nil.
	CheckTimeZone func(name string) error

	// HasReadInvalidDate is set by WarnInvalidDate, and HasReadClock by GetNow.
	HasReadInvalidDate, HasReadClock bool

	hasWarned bool
	err       error
}

// HasFailed reports whether an error is pending.
func (c *Context) HasFailed() bool { return c.err != nil }

// Err returns the first error since the last call, and clears it.
func (c *Context) Err() error {
	err := c.err
	c.err = nil
	return err
}

// FailWith records err unless it is nil or an earlier error is pending.
func (c *Context) FailWith(err error) {
	if c.err == nil {
		c.err = err
	}
}

// FitsMemory reports whether a value of byteCount bytes may be allocated, and records an error if not.
func (c *Context) FitsMemory(byteCount int) bool {
	if c.CheckMemory == nil {
		return true
	}
	err := c.CheckMemory(byteCount)
	c.FailWith(err)
	return err == nil
}

// Fail records an error with one of MySQL's numbers. It returns NULL for the caller to return.
func (c *Context) Fail(number uint16, format string, arguments ...any) Datum {
	if c.err == nil {
		c.err = sqlerror.New(number, format, arguments...)
	}
	return nil
}

// Reject records error 1235, for a case in which MySQL's answer is not reproduced. It returns NULL.
func (c *Context) Reject(format string, arguments ...any) Datum {
	c.FailWith(sqlerror.NewUnsupported(format, arguments...))
	return nil
}

// Warn records a warning about data, which is an error if c.IsStrict. It returns NULL.
func (c *Context) Warn(number uint16, format string, arguments ...any) Datum {
	if c.IsStrict {
		return c.Fail(number, format, arguments...)
	}
	return c.Advise(number, format, arguments...)
}

// Advise records a warning that is never an error. It returns NULL.
func (c *Context) Advise(number uint16, format string, arguments ...any) Datum {
	c.addWarning(false, number, format, arguments)
	return nil
}

// Note records a note.
func (c *Context) Note(number uint16, format string, arguments ...any) {
	c.addWarning(true, number, format, arguments)
}

func (c *Context) addWarning(isNote bool, number uint16, format string, arguments []any) {
	if c.hasWarned = true; c.ReportWarning != nil {
		c.ReportWarning(Warning{isNote, number, fmt.Sprintf(format, arguments...)})
	}
}

// Try calls convert with a context of its own, and reports whether that stayed free of errors, warnings and notes.
func (c *Context) Try(convert func(*Context)) (isClean bool) {
	dryRun := Context{Settings: c.Settings, Now: c.Now, CheckMemory: c.CheckMemory}
	convert(&dryRun)
	return dryRun.err == nil && !dryRun.hasWarned
}

// WarnTruncated records MySQL's warning for text that is not wholly a value of the named type.
func (c *Context) WarnTruncated(typeName, text string) Datum {
	return c.Warn(sqlerror.IncorrectValue, "Truncated incorrect %s value: '%.128s'", typeName, text)
}

// WarnInvalidDate records MySQL's warning for a value that is no date under the current rules. It returns NULL.
func (c *Context) WarnInvalidDate(v Value) Datum {
	c.HasReadInvalidDate = true
	return c.Warn(sqlerror.IncorrectValue, "Incorrect datetime value: '%.128s'", c.ToUTF8(v))
}

func (c *Context) failJSON(err error) {
	switch {
	case errors.Is(err, binaryjson.ErrTooDeep):
		c.Fail(sqlerror.JSONDocumentTooDeep, "The JSON document exceeds the maximum depth.")
	case errors.Is(err, binaryjson.ErrKeyTooLong):
		c.Fail(sqlerror.JSONKeyTooBig, "The JSON object contains a key name that is too long.")
	default:
		c.FailWith(err)
	}
}
