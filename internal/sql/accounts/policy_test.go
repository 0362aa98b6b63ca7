package accounts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

var testTime = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

func TestPasswordExpiresByAge(t *testing.T) {
	for index, testCase := range []struct {
		lifetimeDays         *int
		defaultDays, ageDays int
		expected             bool
	}{
		{nil, 0, 999, false}, {nil, 30, 29, false}, {nil, 30, 31, true}, {new(0), 30, 31, false}, {new(90), 30, 31, false}, {new(90), 0, 91, true},
	} {
		account := Account{Policy: PasswordPolicy{LifetimeDays: testCase.lifetimeDays}, PasswordState: PasswordState{PasswordChangedAt: testTime}}
		actual := account.HasExpiredPassword(testTime.AddDate(0, 0, testCase.ageDays), PasswordDefaults{LifetimeDays: testCase.defaultDays})
		require.Equal(t, testCase.expected, actual, "case %d", index)
	}
	require.False(t, newRootAccount().HasExpiredPassword(testTime, PasswordDefaults{LifetimeDays: 1}))
}

func TestConsecutiveFailedLoginsBlockUntilTheLockTimeEnds(t *testing.T) {
	var usage Usage
	account := &Account{Lockout: Lockout{AttemptCount: 2, Days: 1}}
	for index, attempt := range []struct {
		isAuthenticated bool
		elapsed         time.Duration
		expected        uint16
	}{
		{false, 0, 0}, {true, 0, 0}, {false, 0, 0}, {false, 0, sqlerror.UserAccessDeniedForUserAccountBlockedByPasswordLock}, {true, day - 1, sqlerror.UserAccessDeniedForUserAccountBlockedByPasswordLock}, {true, day, 0},
	} {
		err := usage.RecordLogin(account, attempt.isAuthenticated, true, testTime.Add(attempt.elapsed))
		require.Equal(t, attempt.expected, getErrorNumber(err), "attempt %d", index)
	}
}

func TestHourlyCountsRestartAfterAnHour(t *testing.T) {
	var usage Usage
	account := &Account{HourlyLimits: HourlyLimits{Connections: 1}}
	require.NoError(t, usage.RecordConnection(account, testTime))
	require.ErrorContains(t, usage.RecordConnection(account, testTime.Add(time.Hour-1)), "max_connections_per_hour")
	require.NoError(t, usage.RecordConnection(account, testTime.Add(time.Hour)))
}

func TestLoggedTextOmitsTheReplacedPassword(t *testing.T) {
	set := newTestSet(t, "CREATE USER u IDENTIFIED BY 'old secret'", "GRANT APPLICATION_PASSWORD_ADMIN ON *.* TO u")
	for _, prefix := range []string{"SET PASSWORD =", "ALTER USER USER() IDENTIFIED BY"} {
		_, logged, err := execute(set, Name{"u", "%"}, prefix+" 'new secret' REPLACE 'old secret' RETAIN CURRENT PASSWORD")
		require.NoError(t, err)
		require.Regexp(t, "^ALTER USER `u`@`%` IDENTIFIED WITH 'caching_sha2_password' AS 0x[0-9A-F]+ RETAIN CURRENT PASSWORD$", logged)
	}
}
