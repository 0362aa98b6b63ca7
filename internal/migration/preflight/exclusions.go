package preflight

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/accounts"
)

// An exclusion names one item that the cluster will lack, as KIND:NAME. It is the value of the flag --exclude.
const (
	kindAccount   = "account"
	kindComponent = "component"
	kindDefect    = "defect"
	kindEvent     = "event"
	kindUDF       = "udf"
	kindLibrary   = "library"
	kindPlugin    = "plugin"
	kindSetting   = "setting"
	kindSchema    = "schema"
	kindTable     = "table"
)

// exclusionKinds ends with the kinds that a DefinitionChecker reports.
var exclusionKinds = []string{
	kindAccount, kindComponent, kindDefect, kindEvent, kindUDF, kindLibrary, kindPlugin, kindSchema, kindSetting, kindTable, "view", "trigger", "procedure", "function",
}

// unsafeCharacters would need quoting in a shell or in a comma-separated list.
var unsafeCharacters = regexp.MustCompile(`[^A-Za-z0-9_.%@/:-]`)

// formatExclusion writes each unsafe character of name as "+" and its bytes in hexadecimal.
func formatExclusion(kind, name string) string {
	return kind + ":" + unsafeCharacters.ReplaceAllStringFunc(name, func(character string) string { return fmt.Sprintf("+%X", character) })
}

// IsAccountExcluded reports whether exclusions name the account.
func IsAccountExcluded(exclusions []string, account accounts.Name) bool {
	return slices.Contains(exclusions, formatExclusion(kindAccount, account.User+"@"+account.Host))
}

// AreAllAccountsExcluded reports whether exclusions accept that the source's accounts are unknown.
func AreAllAccountsExcluded(exclusions []string) bool {
	return slices.Contains(exclusions, formatExclusion(kindSchema, "mysql"))
}

// MergeExclusions returns the recorded exclusions with those of a request, or an error for one that is malformed.
func MergeExclusions(recorded, requested []string) ([]string, error) {
	for _, exclusion := range requested {
		if kind, name, _ := strings.Cut(exclusion, ":"); name == "" || !slices.Contains(exclusionKinds, kind) {
			return nil, fmt.Errorf("--exclude: expected KIND:NAME as `transload migrate check` prints it, where KIND is one of %s; got %q",
				strings.Join(exclusionKinds, ", "), exclusion)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(recorded, requested)))), nil
}

// addOmission reports an item that the cluster will lack: as an error, or as a warning once the operator has excluded it.
func (c *checker) addOmission(kind, name, subject, problem, hint string) {
	finding := Finding{Severity: SeverityError, Subject: subject, Problem: problem, Hint: hint, Exclusion: formatExclusion(kind, name)}
	if slices.Contains(c.options.Exclusions, finding.Exclusion) {
		finding.Severity, finding.Subject = SeverityWarning, subject+" (excluded)"
	}
	c.report.Findings = append(c.report.Findings, finding)
}

// reportUnusedExclusions must follow every addOmission.
func (c *checker) reportUnusedExclusions() {
	for _, exclusion := range c.options.Exclusions {
		if !slices.ContainsFunc(c.report.Findings, func(finding Finding) bool { return finding.Exclusion == exclusion }) {
			c.addWarning("--exclude "+exclusion, "it has no effect, because the source has no such item or the cluster supports it", "check its spelling and case")
		}
	}
}
