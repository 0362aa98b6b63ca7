package accounts

import (
	"strconv"
	"sync"
	"time"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

const (
	errorResourceExceeded = 1226
	errorAccountBlocked   = 3955
	day                   = 24 * time.Hour
	// unboundedLockDays is PASSWORD_LOCK_TIME UNBOUNDED.
	unboundedLockDays = -1
)

// Lockout holds FAILED_LOGIN_ATTEMPTS and PASSWORD_LOCK_TIME. It applies if neither is zero.
type Lockout struct {
	AttemptCount int `json:"attempt_count,omitempty"`
	Days         int `json:"days,omitempty"`
	// Generation increases with each statement that resets the nodes' counts of failed logins.
	Generation int `json:"generation,omitempty"`
}

// IsEnabled reports whether failed logins are counted.
func (l Lockout) IsEnabled() bool { return l.AttemptCount != 0 && l.Days != 0 }

// HourlyLimits holds the MAX_..._PER_HOUR clauses. Zero is no limit.
type HourlyLimits struct {
	Queries     int `json:"queries,omitempty"`
	Updates     int `json:"updates,omitempty"`
	Connections int `json:"connections,omitempty"`
	// Generation increases with each statement that resets the nodes' counts.
	Generation int `json:"generation,omitempty"`
}

func (a *Account) resetFailedLogins() {
	if a.Lockout.IsEnabled() {
		a.Lockout.Generation++
	}
}

func (a *Account) resetHourlyCounts() {
	if a.HourlyLimits != (HourlyLimits{}) {
		a.HourlyLimits.Generation++
	}
}

// raiseGenerations raises each generation that differs from its earlier value to now, so that it equals none of a dropped account with this name.
func (a *Account) raiseGenerations(earlierLockout Lockout, earlierLimits HourlyLimits, now time.Time) {
	if a.Lockout.Generation != earlierLockout.Generation {
		a.Lockout.Generation = max(a.Lockout.Generation, int(now.UnixMicro()))
	}
	if a.HourlyLimits.Generation != earlierLimits.Generation {
		a.HourlyLimits.Generation = max(a.HourlyLimits.Generation, int(now.UnixMicro()))
	}
}

// Usage counts the failed logins, connections and statements of accounts that one node knows of. As in MySQL, a restart resets it.
// The zero value is ready, and it is safe for concurrent use.
type Usage struct {
	mutex        sync.Mutex
	failedLogins map[Name]FailedLogins
	hourlyCounts map[Name]*hourlyCounts
}

// FailedLogins counts consecutive failures. It is valid while the account has Lockout.
type FailedLogins struct {
	Lockout  Lockout   `json:"lockout"`
	Count    int       `json:"count"`
	LockedAt time.Time `json:"locked_at"`
	// Version increases with each login on a current node, and so orders the copies of different nodes.
	Version int `json:"version"`
}

// hourlyCounts is valid for an hour, while the account has limits.
type hourlyCounts struct {
	limits                        HourlyLimits
	startedAt                     time.Time
	queries, updates, connections int
}

// RecordLogin counts a login attempt. It returns an error while failed attempts block the account, even if isAuthenticated.
// isCurrent is false on a node whose accounts may be outdated.
func (u *Usage) RecordLogin(account *Account, isAuthenticated, isCurrent bool, now time.Time) error {
	lockout := account.Lockout
	if !lockout.IsEnabled() {
		return nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	failed := u.failedLogins[account.Name]
	isLocked := failed.Count >= lockout.AttemptCount
	if failed.Lockout != lockout || isLocked && lockout.Days != unboundedLockDays && now.Sub(failed.LockedAt) >= time.Duration(lockout.Days)*day {
		failed.Lockout, failed.Count, isLocked = lockout, 0, false
	}
	if !isLocked && isAuthenticated {
		failed.Count = 0
	} else if !isLocked {
		failed.Count, failed.LockedAt = failed.Count+1, now
	}
	if isCurrent {
		failed.Version++
	}
	if u.storeFailedLogins(account.Name, failed); failed.Count < lockout.AttemptCount {
		return nil
	}
	total, remaining := "unlimited", "unlimited"
	if lockout.Days != unboundedLockDays {
		total, remaining = strconv.Itoa(lockout.Days), strconv.Itoa(lockout.Days-int(now.Sub(failed.LockedAt)/day))
	}
	return sqlerror.New(errorAccountBlocked, "Access denied for user %s. Account is blocked for %s day(s) (%s day(s) remaining) due to %d consecutive failed logins.",
		account.Name, total, remaining, lockout.AttemptCount)
}

func (u *Usage) storeFailedLogins(name Name, failed FailedLogins) {
	if u.failedLogins == nil {
		u.failedLogins = map[Name]FailedLogins{}
	}
	u.failedLogins[name] = failed
}

// GetFailedLogins returns this node's copy.
func (u *Usage) GetFailedLogins(name Name) FailedLogins {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.failedLogins[name]
}

// MergeFailedLogins adopts the copy of another node if that is newer.
func (u *Usage) MergeFailedLogins(name Name, other FailedLogins) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if other.Version > u.failedLogins[name].Version {
		u.storeFailedLogins(name, other)
	}
}

// RecordConnection counts a connection, or returns an error if MAX_CONNECTIONS_PER_HOUR is reached.
func (u *Usage) RecordConnection(account *Account, now time.Time) error {
	if account.HourlyLimits.Connections == 0 {
		return nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return consumeResource(account, "max_connections_per_hour", &u.getHourlyCounts(account, now).connections, account.HourlyLimits.Connections)
}

// RecordStatement counts a statement, or returns an error if MAX_QUERIES_PER_HOUR or MAX_UPDATES_PER_HOUR is reached.
func (u *Usage) RecordStatement(account *Account, isUpdate bool, now time.Time) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	counts := u.getHourlyCounts(account, now)
	if err := consumeResource(account, "max_questions", &counts.queries, counts.limits.Queries); err != nil || !isUpdate {
		return err
	}
	return consumeResource(account, "max_updates", &counts.updates, counts.limits.Updates)
}

// AddStatements counts statements that another node has admitted.
func (u *Usage) AddStatements(account *Account, queryCount, updateCount int, now time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	counts := u.getHourlyCounts(account, now)
	counts.queries += queryCount
	counts.updates += updateCount
}

func (u *Usage) getHourlyCounts(account *Account, now time.Time) *hourlyCounts {
	counts := u.hourlyCounts[account.Name]
	if counts == nil || counts.limits != account.HourlyLimits || now.Sub(counts.startedAt) >= time.Hour {
		if u.hourlyCounts == nil {
			u.hourlyCounts = map[Name]*hourlyCounts{}
		}
		counts = &hourlyCounts{limits: account.HourlyLimits, startedAt: now}
		u.hourlyCounts[account.Name] = counts
	}
	return counts
}

func consumeResource(account *Account, resource string, count *int, limit int) error {
	if limit > 0 && *count >= limit {
		return NewResourceError(account, resource, limit)
	}
	*count++
	return nil
}

// NewResourceError returns MySQL's error for an account that has reached its limit of resource.
func NewResourceError(account *Account, resource string, limit int) error {
	return sqlerror.New(errorResourceExceeded, "User '%s' has exceeded the '%s' resource (current value: %d)", account.User, resource, limit)
}
