package catalog

// MySQL57CollationMark follows the name utf8mb4 in an expression of a definition from MySQL 5.7. The value then has the default
// collation of that version, and keeps its coercibility, which COLLATE would change. Other servers skip the comment.
const MySQL57CollationMark = "/*general_ci*/"

// MySQL57UTF8MB4 is the name of the character set with that mark.
const MySQL57UTF8MB4 = "utf8mb4" + MySQL57CollationMark

// CollationMySQL57UTF8MB4 is utf8mb4_general_ci.
const CollationMySQL57UTF8MB4 Collation = 45

// LookupExpressionCollation is LookupDefaultCollation for a character set in an expression, which may be MySQL57UTF8MB4.
func LookupExpressionCollation(characterSet string) (Collation, bool) {
	if characterSet == MySQL57UTF8MB4 {
		return CollationMySQL57UTF8MB4, true
	}
	return LookupDefaultCollation(characterSet)
}
