package accounts

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
)

// editor applies one statement to a copy of a Set.
type editor struct {
	base *Set
	// changes override base. A dropped account is nil.
	changes map[Name]*Account
	actor   *Access
	session Session
	// replicated marks a statement that a source has already executed. It skips reserved, local and absent accounts,
	// but its CREATE replaces existing ones.
	replicated bool
	// loggedText is the statement with password hashes in place of passwords. Rewrites go from left to right,
	// and lengthChange is the sum of their differences in length.
	loggedText             string
	lengthChange           int
	hasLoggedSpecification bool
	// isLocal marks a statement that stays out of the binlog, and namesOrdinaryAccount one that must not.
	isLocal, namesOrdinaryAccount bool
	// names are the accounts that the statement names.
	names []Name
	// schema has the objects that a client may grant privileges on. It is nil for a replicated statement.
	schema *catalog.Catalog
}

// edit applies a client's statement, or a replicated one if schema is nil. What it accepts from a client, a MySQL
// replica must accept too.
func (s *Set) edit(statement *Statement, actor *Access, schema *catalog.Catalog) (*editor, error) {
	return s.editWithChanges(map[Name]*Account{}, statement, actor, schema)
}

// editWithChanges is edit on s with changes, which it extends.
func (s *Set) editWithChanges(changes map[Name]*Account, statement *Statement, actor *Access, schema *catalog.Catalog) (*editor, error) {
	e := &editor{base: s, changes: changes, actor: actor, session: statement.session, replicated: schema == nil, schema: schema, loggedText: statement.text}
	if err := statement.apply(e); err != nil {
		return nil, err
	}
	if e.isLocal && e.namesOrdinaryAccount && !e.replicated {
		return nil, sqlerror.NewUnsupported("one statement on both a root or mysql.* account and another account")
	}
	if !e.hasLoggedSpecification {
		for _, span := range statement.currentUserSpans {
			e.rewriteLoggedText(span[0], span[1], actor.name.Quote())
		}
	}
	return e, nil
}

// ApplyReplicated applies an account statement from a source's stream, or from its SHOW CREATE USER and SHOW GRANTS,
// and returns the new set. Parts that name reserved, local or absent accounts have no effect. A statement that is not an
// account statement, or that uses an unsupported clause, is an error.
func (s *Set) ApplyReplicated(session Session, text string) (*Set, error) {
	statement, err := parseReplicated(session, text)
	if err != nil {
		return nil, err
	}
	e, err := s.edit(statement, NewUnrestrictedAccess(), nil)
	if err != nil {
		return nil, err
	}
	return e.buildSet(), nil
}

func parseReplicated(session Session, text string) (*Statement, error) {
	statement, remainder, err := Parse(session, text)
	if err == nil && (statement == nil || statement.IsQuery() || remainder != "") {
		return nil, sqlerror.NewUnsupported("%s as an account statement", lexer.Redact(text, session.Mode, 100))
	}
	return statement, err
}

// includes reports whether the statement applies to name.
func (e *editor) includes(name Name) bool {
	e.isLocal, e.namesOrdinaryAccount = e.isLocal || name.IsReserved(), e.namesOrdinaryAccount || !name.IsReserved()
	e.names = append(e.names, name)
	return !e.replicated || !name.IsReserved()
}

// update calls modify with a copy of the account. If the account does not exist it returns whenAbsent.
func (e *editor) update(name Name, whenAbsent error, modify func(*Account) error) error {
	account := e.lookup(name)
	switch {
	case !e.includes(name), e.replicated && (account == nil || account.IsLocal && !e.session.includesLocal):
		return nil
	case account == nil:
		return whenAbsent
	}
	return modify(e.cloneAccount(account))
}

func (e *editor) buildSet() *Set { return e.base.applyChanges(e.changes) }

func (e *editor) lookup(name Name) *Account {
	if account, isChanged := e.changes[name]; isChanged {
		return account
	}
	return e.base.Lookup(name)
}

// cloneAccount returns the copy that replaces account.
func (e *editor) cloneAccount(account *Account) *Account {
	e.changes[account.Name] = account.clone()
	return e.changes[account.Name]
}

// listMatching returns the accounts that isSelected accepts, among the changed ones and candidates, which are of e.base.
func (e *editor) listMatching(candidates iter.Seq[*Account], isSelected func(*Account) bool) (accounts []*Account) {
	for account := range candidates {
		if _, isChanged := e.changes[account.Name]; !isChanged && isSelected(account) {
			accounts = append(accounts, account)
		}
	}
	for _, account := range e.changes {
		if account != nil && isSelected(account) {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// drop removes names, and every grant of one as a role.
func (e *editor) drop(names ...Name) {
	if len(names) == 0 {
		return
	}
	isDropped := map[Name]bool{}
	for _, name := range names {
		e.changes[name], isDropped[name] = nil, true
	}
	fragment := []byte(`"role":`)
	if len(names) == 1 {
		fragment = encodeJSON(names[0])
	}
	isRevoked := func(grant RoleGrant) bool { return isDropped[grant.Role] }
	for _, account := range e.listMatching(e.base.scanContaining(fragment), func(account *Account) bool { return slices.ContainsFunc(account.Roles, isRevoked) }) {
		cloned := e.cloneAccount(account)
		for _, grant := range account.Roles {
			if isRevoked(grant) {
				cloned.revokeRoles(grant.Role)
			}
		}
	}
}

func (e *editor) isGrantedAsRole(name Name) bool {
	return len(e.listMatching(e.base.scanContaining(encodeJSON(name)), func(account *Account) bool { return account.findRole(name) >= 0 })) > 0
}

// rewriteLoggedText replaces the bytes from start to end of the original statement.
func (e *editor) rewriteLoggedText(start, end int, replacement string) {
	e.loggedText = e.loggedText[:start+e.lengthChange] + replacement + e.loggedText[end+e.lengthChange:]
	e.lengthChange += len(replacement) - (end - start)
}

func newOperationError(operation string, name Name) error {
	return sqlerror.New(sqlerror.AccountOperationFailed, "Operation %s failed for %s", operation, name)
}

func newUnknownRoleError(role Name) error {
	return sqlerror.New(sqlerror.UnknownAuthid, "Unknown authorization ID %s", role.Quote())
}

func formatIdentifiedClause(account *Account) string {
	clause := "IDENTIFIED WITH '" + account.Plugin + "'"
	switch {
	case len(account.Credential) == 0:
		return clause
	case account.Plugin == NativePlugin:
		return clause + " AS '" + string(account.Credential) + "'"
	}
	return fmt.Sprintf("%s AS 0x%X", clause, account.Credential)
}

func quoteNames(names []Name) string {
	quoted := make([]string, len(names))
	for index, name := range names {
		quoted[index] = name.Quote()
	}
	return strings.Join(quoted, ",")
}
