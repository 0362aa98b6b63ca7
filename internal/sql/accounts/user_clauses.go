package accounts

import (
	"encoding/hex"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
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
	// hasOnlyPlugin is true for IDENTIFIED WITH without BY or AS. isAlteration is false in CREATE USER.
	hasOnlyPlugin, isAlteration bool
	// currentPassword is nil without REPLACE.
	currentPassword                      *string
	retainsPassword, discardsOldPassword bool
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
			p.reject("the authentication plugin " + specification.plugin)
		}
	}
	switch {
	case p.Accept("BY", "RANDOM"):
		p.reject("RANDOM PASSWORD")
	case p.Accept("BY"):
		specification.password = p.ExpectKind(lexer.String)
	case specification.plugin == "":
		p.FailSyntax()
	case p.Accept("AS"):
		specification.credential = p.parseCredential()
	default:
		specification.hasOnlyPlugin = true
	}
	if p.Token.Is("AND") {
		p.reject("multifactor authentication")
	}
}

func (p *parser) parseCredential() []byte {
	if p.Token.Kind != lexer.Hex {
		return []byte(p.ExpectKind(lexer.String))
	}
	credential, err := hex.DecodeString(strings.TrimSuffix(p.Advance().Text[2:], "'"))
	if err != nil {
		p.FailSyntax()
	}
	return credential
}

// parseAlteredUser parses a user specification of ALTER USER.
func (p *parser) parseAlteredUser() userSpecification {
	specification := p.parseUserSpecification()
	if specification.isAlteration = true; specification.identified {
		p.parsePasswordChange(&specification)
	} else {
		specification.discardsOldPassword = p.Accept("DISCARD", "OLD", "PASSWORD")
	}
	specification.end = p.Previous.EndOffset()
	return specification
}

// parsePasswordChange parses the clauses that follow a new password.
func (p *parser) parsePasswordChange(specification *userSpecification) {
	if p.Accept("REPLACE") {
		specification.currentPassword = new(p.ExpectKind(lexer.String))
	}
	specification.retainsPassword = p.Accept("RETAIN", "CURRENT", "PASSWORD")
}

// logSpecification replaces CURRENT_USER and the password in the logged text.
func (e *editor) logSpecification(specification userSpecification) {
	text := specification.name.Quote()
	if account := e.lookup(specification.name); account != nil && specification.identified {
		text += " " + formatIdentifiedClause(account)
		if len(account.Credential) == 0 && specification.isAlteration && !specification.hasOnlyPlugin {
			text += " AS ''" // Without it, a replica would expire the password.
		}
	}
	if specification.retainsPassword && e.lookup(specification.name) != nil {
		text += " RETAIN CURRENT PASSWORD"
	} else if specification.discardsOldPassword {
		text += " DISCARD OLD PASSWORD"
	}
	e.hasLoggedSpecification = true
	e.rewriteLoggedText(specification.start, specification.end, text)
}

// configureAccount applies the options first, because they hold the policy for the new password.
func (e *editor) configureAccount(account *Account, specification userSpecification, options []accountOption) error {
	defer account.raiseGenerations(account.Lockout, account.HourlyLimits, e.session.Time)
	if err := e.checkCurrentPassword(account, specification); err != nil {
		return err
	}
	account.PasswordExpired = account.PasswordExpired && !specification.identified || specification.isAlteration && specification.hasOnlyPlugin
	for _, option := range options {
		option(account)
	}
	if account.User == "" && account.PasswordExpired && !e.replicated {
		return sqlerror.New(sqlerror.PasswordExpireAnonymousUser, "The password for anonymous user cannot be expired.")
	}
	return e.setCredential(account, specification)
}
