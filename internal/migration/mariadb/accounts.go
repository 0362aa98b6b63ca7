package mariadb

import (
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/lexer"
)

// ReadOnlyAdmin lets an account write despite read_only, and change that variable.
const ReadOnlyAdmin = "READ_ONLY ADMIN"

// FenceRole exists while the source is fenced, and is then alone in having ReadOnlyAdmin.
const FenceRole = "transload_fence"

// globalPrivilegeCount is the number of privileges in ALL on *.*.
const globalPrivilegeCount = 38

// renamedPrivileges has MySQL's name for each privilege that MySQL lacks. It is empty if the cluster has nothing that the privilege permits.
var renamedPrivileges = map[string]string{
	"BINLOG MONITOR": "REPLICATION CLIENT", "SLAVE MONITOR": "REPLICATION CLIENT", "CONNECTION ADMIN": "CONNECTION_ADMIN", "SET USER": "SET_ANY_DEFINER",
	ReadOnlyAdmin: "", "BINLOG ADMIN": "", "BINLOG REPLAY": "", "REPLICATION MASTER ADMIN": "", "REPLICATION SLAVE ADMIN": "", "FEDERATED ADMIN": "", "DELETE HISTORY": "",
}

// Grant is a row of SHOW GRANTS that starts with GRANT.
type Grant struct {
	// Privileges has the role if Object is empty.
	Privileges []string
	Object     string
	// Grantee has the host "" for a role, and for PUBLIC.
	Grantee accounts.Name
	// Option is " WITH GRANT OPTION", " WITH ADMIN OPTION" or empty.
	Option string
}

// ParseGrant omits the authentication and the limits, which SHOW CREATE USER has too.
func ParseGrant(text string) (grant Grant, isGrant bool) {
	cursor := lexer.NewCursor(text, lexer.Mode{})
	if !cursor.Accept("GRANT") {
		return grant, false
	}
	readUntil := func(words ...string) string {
		start := cursor.Token.Offset
		for !cursor.IsAtEnd() && (cursor.ParenthesisDepth > 0 || !cursor.IsAt(words...)) {
			cursor.Advance()
		}
		return text[start:max(start, cursor.Previous.EndOffset())]
	}
	for isMore := true; isMore; isMore = cursor.Accept(",") {
		grant.Privileges = append(grant.Privileges, readUntil(",", "ON", "TO"))
	}
	if cursor.Accept("ON") {
		grant.Object = readUntil("TO")
	}
	cursor.Expect("TO")
	if grant.Grantee.User = cursor.Advance().Unquote(lexer.Mode{}); cursor.Accept("@") {
		grant.Grantee.Host = strings.ToLower(cursor.Advance().Unquote(lexer.Mode{}))
	}
	if readUntil("GRANT", "ADMIN"); !cursor.IsAtEnd() {
		grant.Option = " WITH " + cursor.Token.Text + " OPTION"
	}
	return grant, cursor.Err() == nil
}

// HasGlobal reports whether g gives privilege, by its name in MariaDB, on *.*.
func (g Grant) HasGlobal(privilege string) bool {
	return g.Object == "*.*" && (slices.Contains(g.Privileges, privilege) || slices.Contains(g.Privileges, "ALL PRIVILEGES"))
}

// Format returns the statement of MySQL that gives the same to grantee.
func (g Grant) Format(grantee accounts.Name) string {
	if g.Object == "" {
		return "GRANT " + strings.Join(g.Privileges, ", ") + " TO " + grantee.Quote() + g.Option
	}
	var privileges []string
	for _, privilege := range g.Privileges {
		if renamed, isRenamed := renamedPrivileges[privilege]; !isRenamed {
			privileges = append(privileges, privilege)
		} else if renamed != "" && !slices.Contains(privileges, renamed) {
			privileges = append(privileges, renamed)
		}
	}
	if len(privileges) == 0 {
		privileges = []string{"USAGE"}
	} else if len(g.Privileges) == globalPrivilegeCount-1 && !g.HasGlobal(ReadOnlyAdmin) { // The fence has revoked that one.
		privileges = []string{"ALL PRIVILEGES"}
	}
	return "GRANT " + strings.Join(privileges, ", ") + " ON " + g.Object + " TO " + grantee.Quote() + g.Option
}

// userPattern captures the account, the password hash and the other clauses of SHOW CREATE USER.
var userPattern = regexp.MustCompile("(?s)^(CREATE USER `(?:[^`]|``)*`@`(?:[^`]|``)*`)(?: IDENTIFIED BY PASSWORD ('[^']*'))?(.*)")

// TranslateAccount returns accounts.Definition.Statements. creation is the result of SHOW CREATE USER, or empty for a role,
// which has the host % in MySQL. grants are the rows of SHOW GRANTS, which include those of other roles.
func TranslateAccount(name accounts.Name, creation string, grants []string) []string {
	statements, grantee := []string{creation}, name
	if creation == "" {
		grantee.Host = ""
		// Every account has the privileges of PUBLIC, which no role of MySQL can express. The parser refuses that word.
		if statements[0] = "CREATE USER " + name.Quote() + " ACCOUNT LOCK"; name.User == "PUBLIC" {
			statements[0] += " PUBLIC"
		}
	} else if match := userPattern.FindStringSubmatch(creation); match != nil && !strings.HasPrefix(match[3], " IDENTIFIED") {
		if statements[0] = match[1] + " IDENTIFIED WITH " + accounts.NativePlugin; match[2] != "" {
			statements[0] += " AS " + match[2]
		}
		statements[0] += match[3]
	}
	var defaultRoles []string
	for _, text := range grants {
		cursor := lexer.NewCursor(text, lexer.Mode{})
		if grant, isGrant := ParseGrant(text); isGrant && grant.Grantee == grantee {
			statements = append(statements, grant.Format(name))
		} else if cursor.Accept("SET", "DEFAULT", "ROLE") {
			defaultRoles = append(defaultRoles, "SET DEFAULT ROLE "+cursor.Token.Text+" TO "+name.Quote())
		} else if !isGrant {
			statements = append(statements, text)
		}
	}
	return append(statements, defaultRoles...)
}
