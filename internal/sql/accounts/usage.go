package accounts

import (
	"cmp"
	"crypto/rand"
	"maps"
	"strconv"
	"sync"
	"time"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

const (
	day = 24 * time.Hour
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
	mutex sync.Mutex
	// id distinguishes this process from all others, once it has recorded a login.
	id           string
	failedLogins map[Name]FailedLogins
	hourlyCounts map[Name]*hourlyCounts
}

// FailedLogins counts consecutive failures. It is valid while the account has Lockout.
type FailedLogins struct {
	Lockout Lockout `json:"lockout"`
	// Counts has the failures by the Usage.id that recorded them, so that simultaneous ones add up. Copies share it, so it is immutable.
	Counts   map[string]int `json:"counts"`
	LockedAt time.Time      `json:"locked_at"`
	// Version increases with each reset of Counts on a current node, and so orders the copies of different nodes.
	Version int `json:"version"`
	// localDelta is the effect of the logins on this node while it was not current. No other node learns of them.
	localDelta int
}

// GetCount returns the number of failures.
func (f FailedLogins) GetCount() int {
	total := f.localDelta
	for _, count := range f.Counts {
		total += count
	}
	return total
}

// Merge returns the newer of two copies, or the failures of both if they have the same version.
func (f FailedLogins) Merge(other FailedLogins) FailedLogins {
	order := cmp.Or(cmp.Compare(other.Version, f.Version), cmp.Compare(other.Lockout.Generation, f.Lockout.Generation))
	if order > 0 {
		return other
	}
	for id, count := range other.Counts {
		if order == 0 && count > f.Counts[id] {
			f = f.withCount(id, count, other.LockedAt)
		}
	}
	return f
}

func (f FailedLogins) withCount(id string, count int, failedAt time.Time) FailedLogins {
	counts := map[string]int{}
	maps.Copy(counts, f.Counts)
	if counts[id], f.Counts = count, counts; failedAt.After(f.LockedAt) {
		f.LockedAt = failedAt
	}
	return f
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
	u.id = cmp.Or(u.id, rand.Text())
	isLocked := failed.GetCount() >= lockout.AttemptCount
	isExpired := failed.Lockout != lockout || isLocked && lockout.Days != unboundedLockDays && now.Sub(failed.LockedAt) >= time.Duration(lockout.Days)*day
	isReset := isExpired || isAuthenticated && !isLocked
	if isReset && isCurrent {
		failed = FailedLogins{Lockout: lockout, Version: failed.Version + 1}
	} else if isReset {
		failed.Lockout, failed.localDelta = lockout, failed.localDelta-failed.GetCount()
	}
	isCounted := !isAuthenticated && (isExpired || !isLocked)
	if isCounted && isCurrent {
		failed = failed.withCount(u.id, failed.Counts[u.id]+1, now)
	} else if isCounted {
		failed.localDelta, failed.LockedAt = failed.localDelta+1, now
	}
	if u.storeFailedLogins(account.Name, failed); failed.GetCount() < lockout.AttemptCount {
		return nil
	}
	total, remaining := "unlimited", "unlimited"
	if lockout.Days != unboundedLockDays {
		total, remaining = strconv.Itoa(lockout.Days), strconv.Itoa(lockout.Days-int(now.Sub(failed.LockedAt)/day))
	}
	return sqlerror.New(sqlerror.UserAccessDeniedForUserAccountBlockedByPasswordLock, "Access denied for user %s. Account is blocked for %s day(s) (%s day(s) remaining) due to %d consecutive failed logins.",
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

// MergeFailedLogins merges the copy of another node into this node's.
func (u *Usage) MergeFailedLogins(name Name, other FailedLogins) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.storeFailedLogins(name, u.failedLogins[name].Merge(other))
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
	return sqlerror.New(sqlerror.UserLimitReached, "User '%s' has exceeded the '%s' resource (current value: %d)", account.User, resource, limit)
}
