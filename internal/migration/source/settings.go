package source

import (
	"github.com/transload/transload/internal/migration/profile"
	"maps"
	"slices"
	"strings"
)

// upgradeSettings converts the global variables of a server to those of MySQL 8.
func upgradeSettings(settings map[string]string, server *profile.Profile) {
	maps.DeleteFunc(settings, func(name, value string) bool {
		return slices.Contains(server.Settings.Obsolete, name) || (value != "" && server.Settings.CoveredDefaults[name] == value)
	})
	if server.HasAutoCreateUserMode {
		settings["sql_mode"] = upgradeSQLMode(settings["sql_mode"])
	}
}

// upgradeSQLMode removes NO_AUTO_CREATE_USER, which is always in effect from MySQL 8.
func upgradeSQLMode(mode string) string {
	return strings.Join(slices.DeleteFunc(strings.Split(mode, ","), func(member string) bool { return member == "NO_AUTO_CREATE_USER" }), ",")
}
