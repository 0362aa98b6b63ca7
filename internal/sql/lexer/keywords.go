package lexer

import "strings"

// reservedWords are the words that MySQL 8.4 accepts as identifiers only in quotes.
var reservedWords = NewWordSet(`
	accessible add all alter analyze and as asc asensitive before between bigint binary blob both by call cascade
	case change char character check collate column condition constraint continue convert create cross cume_dist
	current_date current_time current_timestamp current_user cursor database databases day_hour day_microsecond
	day_minute day_second dec decimal declare default delayed delete dense_rank desc describe deterministic
	distinct distinctrow div double drop dual each else elseif empty enclosed escaped except exists exit explain
	false fetch first_value float float4 float8 for force foreign from fulltext function generated get grant
	group grouping groups having high_priority hour_microsecond hour_minute hour_second if ignore in index infile
	inner inout insensitive insert int int1 int2 int3 int4 int8 integer intersect interval into io_after_gtids
	io_before_gtids is iterate join json_table key keys kill lag last_value lateral lead leading leave left like
	limit linear lines load localtime localtimestamp lock long longblob longtext loop low_priority match maxvalue
	mediumblob mediumint mediumtext middleint minute_microsecond minute_second mod modifies natural
	no_write_to_binlog not nth_value ntile null numeric of on optimize optimizer_costs option optionally or order
	out outer outfile over partition percent_rank precision primary procedure purge range rank read read_write
	reads real recursive references regexp release rename repeat replace require resignal restrict return revoke
	right rlike row row_number rows schema schemas second_microsecond select sensitive separator set show signal
	smallint spatial specific sql sql_big_result sql_calc_found_rows sql_small_result sqlexception sqlstate
	sqlwarning ssl starting stored straight_join system table terminated then tinyblob tinyint tinytext to
	trailing trigger true undo union unique unlock unsigned update usage use using utc_date utc_time
	utc_timestamp values varbinary varchar varcharacter varying virtual when where while window with write xor
	year_month zerofill`)

// IsReserved reports whether the token is a word that must be quoted to be an identifier.
func (t Token) IsReserved() bool { return t.Kind == Word && LookupToken(reservedWords, t) }

// maxKeywordLength bounds the keys of a table for LookupToken.
const maxKeywordLength = 24

// LookupToken returns the value for a word or symbol in a table with lowercase keys, or the zero value. It does not allocate.
func LookupToken[T any](table map[string]T, token Token) (value T) {
	if token.Kind != Word && token.Kind != Symbol || len(token.Text) > maxKeywordLength {
		return value
	}
	var buffer [maxKeywordLength]byte
	key := buffer[:copy(buffer[:], token.Text)]
	for i, character := range key {
		if character-'A' < 26 {
			key[i] |= 0x20
		}
	}
	return table[string(key)]
}

// NewWordSet returns the set of the words in a text.
func NewWordSet(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

// CallOnlyNames are keywords where a parenthesis follows them directly, and identifiers elsewhere.
var CallOnlyNames = strings.Fields(`bit_and bit_or bit_xor cast count curdate curtime date_add date_sub extract group_concat json_arrayagg
	json_objectagg max mid min now position std stddev stddev_pop stddev_samp substr substring sum sysdate trim variance var_pop var_samp`)
