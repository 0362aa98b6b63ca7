package accounts

import (
	"cmp"
	"slices"
	"time"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// PasswordDefaults are the global variables that apply where an account's PasswordPolicy is DEFAULT.
type PasswordDefaults struct {
	LifetimeDays, HistoryLength, ReuseIntervalDays int
	RequiresCurrent                                bool
}

// PasswordPolicy holds the PASSWORD clauses of an account. A nil field is DEFAULT, and zero disables a rule.
type PasswordPolicy struct {
	LifetimeDays      *int  `json:"lifetime_days,omitempty"`
	HistoryLength     *int  `json:"history_length,omitempty"`
	ReuseIntervalDays *int  `json:"reuse_interval_days,omitempty"`
	RequiresCurrent   *bool `json:"requires_current,omitempty"`
}

// PasswordState is the part of an account that SHOW CREATE USER omits.
type PasswordState struct {
	// SecondaryCredential is the hash that RETAIN CURRENT PASSWORD kept.
	SecondaryCredential []byte `json:"secondary_credential,omitempty"`
	// PasswordChangedAt is zero if it is unknown. Such a password does not expire by age.
	PasswordChangedAt time.Time `json:"password_changed_at,omitzero"`
	// PasswordHistory has the newest entry first.
	PasswordHistory []HistoryEntry `json:"password_history,omitempty"`
}

// HistoryEntry is a row of mysql.password_history.
type HistoryEntry struct {
	Credential []byte    `json:"credential"`
	CreatedAt  time.Time `json:"created_at"`
}

// HasExpiredPassword reports whether the password was expired by a statement or is older than its lifetime at now.
func (a *Account) HasExpiredPassword(now time.Time, defaults PasswordDefaults) bool {
	lifetimeDays := *cmp.Or(a.Policy.LifetimeDays, &defaults.LifetimeDays)
	return a.PasswordExpired || lifetimeDays > 0 && !a.PasswordChangedAt.IsZero() && now.After(a.PasswordChangedAt.AddDate(0, 0, lifetimeDays))
}

// checkCurrentPassword verifies the REPLACE clause, or that the statement may omit it.
func (e *editor) checkCurrentPassword(account *Account, specification userSpecification) error {
	isOwnAccount := account.Name == e.actor.name
	switch current := specification.currentPassword; {
	case e.replicated || !specification.identified:
	case current != nil && !isOwnAccount:
		return sqlerror.New(sqlerror.CurrentPasswordNotRequired, "Do not specify the current password while changing it for other users.")
	case current != nil && !matchesCredential(account.Plugin, account.Credential, *current):
		return sqlerror.New(sqlerror.IncorrectCurrentPassword, "Incorrect current password. Specify the correct password which has to be replaced.")
	case current == nil && isOwnAccount && *cmp.Or(account.Policy.RequiresCurrent, &e.session.PasswordDefaults.RequiresCurrent) &&
		!e.actor.HasGlobal(CreateUser) && e.actor.CheckDatabase(Update, "mysql") != nil:
		return sqlerror.New(sqlerror.MissingCurrentPassword, "Current password needs to be specified in the REPLACE clause in order to change it.")
	}
	return nil
}

// setCredential applies the IDENTIFIED, RETAIN and DISCARD clauses.
func (e *editor) setCredential(account *Account, specification userSpecification) (err error) {
	if specification.discardsOldPassword {
		account.SecondaryCredential = nil
	}
	if !specification.identified {
		return nil
	}
	plugin, credential := cmp.Or(specification.plugin, account.Plugin), specification.credential
	if credential != nil {
		err = validateCredential(plugin, credential)
	} else {
		credential, err = hashPassword(plugin, specification.password)
	}
	switch retains := specification.retainsPassword; {
	case err != nil:
		return err
	case retains && plugin != account.Plugin:
		return sqlerror.New(sqlerror.PasswordCannotBeRetainedOnPluginChange, "Current password can not be retained for user %s because authentication plugin is being changed.", account.Name)
	case retains && len(account.Credential) == 0:
		return sqlerror.New(sqlerror.SecondPasswordCannotBeEmpty, "Empty password can not be retained as second password for user %s.", account.Name)
	case retains && len(credential) == 0:
		return sqlerror.New(sqlerror.CurrentPasswordCannotBeRetained, "Current password can not be retained for user %s because new password is empty.", account.Name)
	case retains:
		account.SecondaryCredential = account.Credential
	case plugin != account.Plugin || len(credential) == 0:
		account.SecondaryCredential = nil
	}
	account.Plugin, account.Credential, account.PasswordChangedAt = plugin, credential, e.session.Time
	return e.recordPassword(account, specification.password)
}

// recordPassword adds the account's new credential to its history, and removes the entries that no rule needs any more.
// password is empty if the statement gave a hash, which cannot be compared.
func (e *editor) recordPassword(account *Account, password string) error {
	if len(account.Credential) == 0 {
		return nil
	}
	length := *cmp.Or(account.Policy.HistoryLength, &e.session.PasswordDefaults.HistoryLength)
	intervalDays := *cmp.Or(account.Policy.ReuseIntervalDays, &e.session.PasswordDefaults.ReuseIntervalDays)
	var history []HistoryEntry
	for index, entry := range account.PasswordHistory {
		if index >= length && !e.session.Time.Before(entry.CreatedAt.AddDate(0, 0, intervalDays)) {
			break
		}
		if matchesCredential(account.Plugin, entry.Credential, password) {
			return sqlerror.New(sqlerror.CredentialsContradictToHistory, "Cannot use these credentials for '%s@%s' because they contradict the password history policy", account.User, account.Host)
		}
		history = append(history, entry)
	}
	if length > 0 || intervalDays > 0 {
		history = slices.Insert(history, 0, HistoryEntry{account.Credential, e.session.Time})
	}
	account.PasswordHistory = history
	return nil
}
