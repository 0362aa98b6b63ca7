package source

import (
	"github.com/transload/transload/internal/migration/profile"
	"maps"
	"slices"
	"strings"
)

// upgradeSettings converts the global variables of a server to those of MySQL 8.
func upgradeSettings(settings map[string]string, server *profile.Profile) {
	for name, renamed := range server.Settings.Renamed {
		settings[renamed] = settings[name]
	}
	maps.DeleteFunc(settings, func(name, value string) bool {
		covered, isListed := server.Settings.CoveredDefaults[name]
		return slices.Contains(server.Settings.Obsolete, name) || isListed && value == covered
	})
	if server.HasAutoCreateUserMode {
		settings["sql_mode"] = upgradeSQLMode(settings["sql_mode"], server)
	}
}

// upgradeSQLMode returns the sql_mode of MySQL 8 with the meaning that mode has on server. NO_AUTO_CREATE_USER is always in effect there.
func upgradeSQLMode(mode string, server *profile.Profile) string {
	const roundingMode = "TIME_ROUND_FRACTIONAL"
	members := strings.Split(mode, ",")
	if server.Settings.TruncatesFractions && !slices.Contains(members, roundingMode) {
		members = append(members, "TIME_TRUNCATE_FRACTIONAL")
	}
	return strings.Join(slices.DeleteFunc(members, func(member string) bool {
		return member == "" || member == "NO_AUTO_CREATE_USER" || member == roundingMode
	}), ",")
}
