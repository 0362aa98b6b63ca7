package accounts

import (
	"math"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// accountOption is one clause after the user list of CREATE USER or ALTER USER.
type accountOption func(*Account)

func (p *parser) parseAccountOptions() (options []accountOption) {
	if p.Accept("REQUIRE") {
		options = append(options, p.parseRequire())
	}
	if p.Accept("WITH") {
		for option := p.parseResourceLimit(); option != nil; option = p.parseResourceLimit() {
			options = append(options, option, (*Account).resetHourlyCounts)
		}
	}
	for {
		if p.Accept("PASSWORD") {
			options = append(options, p.parsePasswordOption())
		} else if option := p.parseLockOption(); option != nil {
			options = append(options, option, (*Account).resetFailedLogins)
		} else {
			break
		}
	}
	if keyword := p.AcceptAny("COMMENT", "ATTRIBUTE"); keyword != "" {
		options = append(options, p.parseMetadata(keyword == "COMMENT"))
	}
	return options
}

func (p *parser) parseRequire() accountOption {
	requiresTLS := p.Accept("SSL")
	if !requiresTLS && !p.Accept("NONE") {
		p.reject("client certificates (REQUIRE X509, CIPHER, ISSUER or SUBJECT)")
	}
	return func(account *Account) { account.RequiresTLS = requiresTLS }
}

// parseResourceLimit returns nil if no limit follows.
func (p *parser) parseResourceLimit() accountOption {
	keyword := p.AcceptAny("MAX_USER_CONNECTIONS", "MAX_QUERIES_PER_HOUR", "MAX_UPDATES_PER_HOUR", "MAX_CONNECTIONS_PER_HOUR")
	if keyword == "" {
		return nil
	}
	value := p.parseBoundedInteger(keyword, 0, math.MaxUint32)
	return func(account *Account) {
		for _, limit := range account.listResourceLimits() {
			if limit.keyword == keyword {
				*limit.value = value
			}
		}
	}
}

type resourceLimit struct {
	keyword string
	value   *int
}

// listResourceLimits returns the limits in the order of SHOW CREATE USER.
func (a *Account) listResourceLimits() []resourceLimit {
	return []resourceLimit{
		{"MAX_QUERIES_PER_HOUR", &a.HourlyLimits.Queries}, {"MAX_UPDATES_PER_HOUR", &a.HourlyLimits.Updates},
		{"MAX_CONNECTIONS_PER_HOUR", &a.HourlyLimits.Connections}, {"MAX_USER_CONNECTIONS", &a.MaxConnections},
	}
}

func (p *parser) parseBoundedInteger(name string, minimum, maximum int) int {
	value := p.parseInteger()
	if p.Err() == nil && (value < minimum || value > maximum) {
		p.Fail(sqlerror.New(sqlerror.WrongValue, "Incorrect %s value: '%d'", name, value))
	}
	return value
}

// parsePasswordOption parses the clause after the keyword PASSWORD.
func (p *parser) parsePasswordOption() accountOption {
	var value *int
	switch {
	case p.Accept("HISTORY"):
		if !p.Accept("DEFAULT") {
			value = new(min(p.parseInteger(), math.MaxUint16))
		}
		return func(account *Account) { account.Policy.HistoryLength = value }
	case p.Accept("REUSE", "INTERVAL"):
		if !p.Accept("DEFAULT") {
			value = new(min(p.parseInteger(), math.MaxUint16))
			p.Expect("DAY")
		}
		return func(account *Account) { account.Policy.ReuseIntervalDays = value }
	case p.Accept("REQUIRE", "CURRENT"):
		var isRequired *bool
		if !p.Accept("DEFAULT") {
			isRequired = new(!p.Accept("OPTIONAL"))
		}
		return func(account *Account) { account.Policy.RequiresCurrent = isRequired }
	case p.Accept("EXPIRE", "DEFAULT"):
	case p.Accept("EXPIRE", "NEVER"):
		value = new(0)
	case p.Accept("EXPIRE", "INTERVAL"):
		value = new(p.parseBoundedInteger("DAY", 1, math.MaxUint16))
		p.Expect("DAY")
	default:
		p.Expect("EXPIRE")
		return func(account *Account) { account.PasswordExpired = true }
	}
	return func(account *Account) { account.Policy.LifetimeDays = value }
}

// parseLockOption returns nil if no such clause follows.
func (p *parser) parseLockOption() accountOption {
	switch {
	case p.Accept("ACCOUNT", "LOCK"):
		return func(account *Account) { account.Locked = true }
	case p.Accept("ACCOUNT", "UNLOCK"):
		return func(account *Account) { account.Locked = false }
	case p.Accept("FAILED_LOGIN_ATTEMPTS"):
		count := p.parseBoundedInteger("FAILED_LOGIN_ATTEMPTS", 0, math.MaxInt16)
		return func(account *Account) { account.Lockout.AttemptCount = count }
	case p.Accept("PASSWORD_LOCK_TIME"):
		days := unboundedLockDays
		if !p.Accept("UNBOUNDED") {
			days = p.parseBoundedInteger("PASSWORD_LOCK_TIME", 0, math.MaxInt16)
		}
		return func(account *Account) { account.Lockout.Days = days }
	}
	return nil
}
