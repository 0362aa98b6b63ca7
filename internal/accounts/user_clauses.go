package accounts

import (
	"encoding/hex"
	"strings"

	"github.com/transload/transload/internal/sqllexer"
)

// userSpecification is an account name with its optional IDENTIFIED clause, between the bytes start and end.
type userSpecification struct {
	name       Name
	start, end int
	identified bool
	plugin     string
	password   string
	// credential is the hash given with AS.
	credential []byte
}

func (p *parser) parseUserSpecification() userSpecification {
	specification := userSpecification{start: p.Token.Offset}
	specification.name = p.parseName()
	if specification.identified = p.Accept("IDENTIFIED"); specification.identified {
		p.parseAuthentication(&specification)
	}
	specification.end = p.Previous.EndOffset()
	return specification
}

func (p *parser) parseAuthentication(specification *userSpecification) {
	if p.Accept("WITH") {
		specification.plugin = strings.ToLower(p.parseIdentifierOrString())
		if credentialFormats[specification.plugin] == nil {
			p.refuse("the authentication plugin " + specification.plugin)
		}
	}
	switch {
	case p.Accept("BY", "RANDOM"):
		p.refuse("RANDOM PASSWORD")
	case p.Accept("BY"):
		specification.password = p.ExpectKind(sqllexer.String)
	case specification.plugin == "":
		p.FailSyntax()
	case p.Accept("AS"):
		specification.credential = p.parseCredential()
	}
	p.refuseSecondPassword()
}

func (p *parser) parseCredential() []byte {
	if p.Token.Kind != sqllexer.Hex {
		return []byte(p.ExpectKind(sqllexer.String))
	}
	credential, err := hex.DecodeString(strings.TrimSuffix(p.Advance().Text[2:], "'"))
	if err != nil {
		p.FailSyntax()
	}
	return credential
}

func (p *parser) refuseSecondPassword() {
	if next := p.Token; next.Is("REPLACE") || next.Is("RETAIN") || next.Is("AND") {
		p.refuse("REPLACE, RETAIN CURRENT PASSWORD or multifactor authentication")
	}
}

// setCredential applies the IDENTIFIED clause.
func (s userSpecification) setCredential(account *Account) (err error) {
	if !s.identified {
		return nil
	}
	if s.plugin != "" {
		account.Plugin = s.plugin
	}
	account.PasswordExpired = false
	if s.credential != nil {
		account.Credential = s.credential
		return validateCredential(account.Plugin, s.credential)
	}
	account.Credential, err = hashPassword(account.Plugin, s.password)
	return err
}

// logSpecification replaces CURRENT_USER and the password in the logged text.
func (e *editor) logSpecification(specification userSpecification) {
	text := specification.name.Quote()
	if account := e.accounts[specification.name]; account != nil && specification.identified {
		text += " " + formatIdentifiedClause(account)
	}
	e.hasLoggedSpecification = true
	e.rewriteLoggedText(specification.start, specification.end, text)
}

// accountOption is one clause after the user list of CREATE USER or ALTER USER.
type accountOption func(*Account)

func (p *parser) parseAccountOptions() (options []accountOption) {
	if p.Accept("REQUIRE") {
		options = append(options, p.parseRequire())
	}
	if p.Accept("WITH") {
		options = append(options, p.parseResourceLimits()...)
	}
	for {
		switch {
		case p.Accept("ACCOUNT", "LOCK"):
			options = append(options, func(account *Account) { account.Locked = true })
		case p.Accept("ACCOUNT", "UNLOCK"):
			options = append(options, func(account *Account) { account.Locked = false })
		case p.acceptDisabledPasswordPolicy():
		case p.Accept("PASSWORD", "EXPIRE", "INTERVAL"):
			p.refuse("PASSWORD EXPIRE INTERVAL")
		case p.Accept("PASSWORD", "EXPIRE"):
			options = append(options, func(account *Account) { account.PasswordExpired = true })
		case p.Accept("FAILED_LOGIN_ATTEMPTS"), p.Accept("PASSWORD_LOCK_TIME"):
			if p.Advance().Text != "0" {
				p.refuse("locking an account after failed logins")
			}
		case p.Accept("PASSWORD"), p.Accept("DISCARD"):
			p.refuse("password history, reuse, verification or dual passwords")
		case p.Accept("COMMENT"), p.Accept("ATTRIBUTE"):
			p.refuse("the COMMENT or ATTRIBUTE of an account")
		default:
			return options
		}
	}
}

// acceptDisabledPasswordPolicy consumes a clause that selects the behavior of a default MySQL server.
func (p *parser) acceptDisabledPasswordPolicy() bool {
	return p.Accept("PASSWORD", "EXPIRE", "DEFAULT") || p.Accept("PASSWORD", "EXPIRE", "NEVER") ||
		p.Accept("PASSWORD", "HISTORY", "DEFAULT") || p.Accept("PASSWORD", "REUSE", "INTERVAL", "DEFAULT") ||
		p.Accept("PASSWORD", "REQUIRE", "CURRENT", "DEFAULT") || p.Accept("PASSWORD", "REQUIRE", "CURRENT", "OPTIONAL")
}

func (p *parser) parseRequire() accountOption {
	requiresTLS := p.Accept("SSL")
	if !requiresTLS && !p.Accept("NONE") {
		p.refuse("client certificates (REQUIRE X509, CIPHER, ISSUER or SUBJECT)")
	}
	return func(account *Account) { account.RequiresTLS = requiresTLS }
}

func (p *parser) parseResourceLimits() (options []accountOption) {
	for {
		switch {
		case p.Accept("MAX_USER_CONNECTIONS"):
			limit := p.parseInteger()
			options = append(options, func(account *Account) { account.MaxConnections = limit })
		case p.Accept("MAX_QUERIES_PER_HOUR"), p.Accept("MAX_UPDATES_PER_HOUR"), p.Accept("MAX_CONNECTIONS_PER_HOUR"):
			if p.parseInteger() != 0 {
				p.refuse("hourly resource limits")
			}
		default:
			return options
		}
	}
}

func configureAccount(account *Account, specification userSpecification, options []accountOption) error {
	err := specification.setCredential(account)
	for _, option := range options {
		option(account)
	}
	return err
}
