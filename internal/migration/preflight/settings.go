package preflight

import (
	"context"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/migration/source"
)

// uncarriedSettings are the global variables of which the cluster has only one value. One that changes
// results without any error is of SeverityError.
var uncarriedSettings = []struct {
	name string
	// accepted has each form in which the cluster's value is printed.
	accepted []string
	severity Severity
	effect   string
}{
	{"lc_time_names", []string{"en_us"}, SeverityError, "names of days and months would be English"},
	{"sql_auto_is_null", []string{"0", "off"}, SeverityError, "IS NULL would not find the row that was inserted last"},
	{"completion_type", []string{"no_chain"}, SeverityError, "COMMIT and ROLLBACK would neither chain nor disconnect"},
	{"sql_generate_invisible_primary_key", []string{"0", "off"}, SeverityWarning, "new tables get no my_row_id column"},
	{"init_connect", []string{""}, SeverityWarning, "no statement runs at login"},
	{"mandatory_roles", []string{""}, SeverityWarning, "accounts have only the roles that were granted to them"},
	{"activate_all_roles_on_login", []string{"0", "off"}, SeverityWarning, "sessions have only their default roles"},
	{"require_secure_transport", []string{"0", "off"}, SeverityWarning, "accounts without REQUIRE SSL may connect unencrypted"},
}

func (c *checker) checkUncarriedSettings(ctx context.Context) error {
	if c.conn.IsTransload() {
		return nil
	}
	for _, setting := range uncarriedSettings {
		value, err := c.conn.ReadVariable(ctx, setting.name)
		if source.GetErrorNumber(err) == mysql.ER_UNKNOWN_SYSTEM_VARIABLE {
			continue
		}
		if err != nil {
			return err
		}
		if !slices.Contains(setting.accepted, strings.ToLower(value)) {
			// The value is left out, because init_connect may hold a secret.
			c.report.Findings = append(c.report.Findings, Finding{setting.severity, setting.name,
				"the cluster has only its default value, so after the cutover " + setting.effect,
				"make the application independent of it, then SET PERSIST " + setting.name + " = DEFAULT"})
		}
	}
	return nil
}
