// Package accounts holds MySQL accounts, roles and grants as replicated state, and checks passwords and privileges.
package accounts

import (
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
)

// systemUserPrefix starts the user names of MySQL's own accounts.
const systemUserPrefix = "mysql."

// Root is the administrator that Bootstrap creates.
var Root = Name{User: "root", Host: "%"}

// Name identifies an account or a role. Host is in lower case.
type Name struct {
	User string `json:"user"`
	Host string `json:"host"`
}

// String returns the form that MySQL's error messages use.
func (n Name) String() string { return "'" + n.User + "'@'" + n.Host + "'" }

// Quote returns the name as SQL text.
func (n Name) Quote() string {
	return catalog.QuoteIdentifier(n.User) + "@" + catalog.QuoteIdentifier(n.Host)
}

// IsReserved reports whether the account belongs to one server's own administration. Such an account is neither
// taken from a source nor written to the binlog: a source's root@localhost would hide the cluster's administrator.
func (n Name) IsReserved() bool {
	return n.User == Root.User || strings.HasPrefix(n.User, systemUserPrefix)
}

// RoleGrant makes a role available to an account.
type RoleGrant struct {
	Role        Name `json:"role"`
	AdminOption bool `json:"admin_option,omitempty"`
}

// Account is a user or a role. The accounts of a Set must not be modified.
type Account struct {
	Name
	Plugin string `json:"plugin"`
	// Credential is mysql.user.authentication_string. It is empty for an empty password.
	Credential      []byte `json:"credential,omitempty"`
	Locked          bool   `json:"locked,omitempty"`
	PasswordExpired bool   `json:"password_expired,omitempty"`
	RequiresTLS     bool   `json:"requires_tls,omitempty"`
	PasswordState
	Policy       PasswordPolicy `json:"policy,omitzero"`
	Lockout      Lockout        `json:"lockout,omitzero"`
	HourlyLimits HourlyLimits   `json:"hourly_limits,omitzero"`
	// Metadata is the JSON object of COMMENT and ATTRIBUTE, or empty.
	Metadata string `json:"metadata,omitempty"`
	// IsLocal marks an account that a client of this cluster created, and that no source has. A source's statements neither change nor drop it.
	IsLocal bool `json:"is_local,omitempty"`
	// NeedsExecuteGrant is false only for an account of an earlier release from which no REVOKE has taken EXECUTE; see CheckRoutineDefiner.
	NeedsExecuteGrant bool `json:"has_lost_execute,omitempty"`
	// MaxConnections limits the account's connections to each node. Zero is no limit.
	MaxConnections int     `json:"max_connections,omitempty"`
	Grants         []Grant `json:"grants,omitempty"`
	// SpelledColumns are the columns of Grants in the letter case of their first GRANT. An earlier release has not recorded that.
	SpelledColumns []Object `json:"spelled_columns,omitempty"`
	// Dynamic maps each dynamic privilege, in upper case, to its grant option. AllDynamic stands for all of them.
	Dynamic      map[string]bool `json:"dynamic,omitempty"`
	AllDynamic   bool            `json:"all_dynamic,omitempty"`
	Roles        []RoleGrant     `json:"roles,omitempty"`
	DefaultRoles []Name          `json:"default_roles,omitempty"`
}

func (a *Account) clone() *Account {
	cloned := *a
	cloned.Grants, cloned.Dynamic = slices.Clone(a.Grants), maps.Clone(a.Dynamic)
	cloned.SpelledColumns = slices.Clone(a.SpelledColumns)
	cloned.Roles, cloned.DefaultRoles = slices.Clone(a.Roles), slices.Clone(a.DefaultRoles)
	return &cloned
}

// getPrivileges returns the privileges granted on exactly object.
func (a *Account) getPrivileges(object Object) Privilege {
	for _, grant := range a.Grants {
		if grant.Object == object {
			return grant.Privileges
		}
	}
	return 0
}

func (a *Account) setPrivileges(object Object, privileges Privilege) {
	a.Grants = slices.DeleteFunc(a.Grants, func(grant Grant) bool { return grant.Object == object })
	if privileges != 0 {
		a.Grants = append(a.Grants, Grant{Object: object, Privileges: privileges})
	} else {
		a.SpelledColumns = slices.DeleteFunc(a.SpelledColumns, func(spelled Object) bool { return spelled.foldColumn() == object })
	}
}

func (a *Account) findRole(role Name) int {
	return slices.IndexFunc(a.Roles, func(grant RoleGrant) bool { return grant.Role == role })
}
