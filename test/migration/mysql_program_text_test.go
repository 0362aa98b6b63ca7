//go:build mysql

package migration_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
)

// listEncodedProgramStatements creates programs whose names end with suffix, and which have character in each part of their text.
func listEncodedProgramStatements(characterSet, character, suffix string) []string {
	return strings.Split(strings.NewReplacer("#", character, "$", suffix, "~", "`").Replace("SET character_set_client = "+characterSet+`
		CREATE USER 'u#$'
		CREATE TABLE ~t#$~ (a CHAR(9) CHARSET utf8mb4)
		CREATE DEFINER = 'u#$' PROCEDURE ~p#$~(~x#~ CHAR(3)) COMMENT 'c#\n    ) DO' SELECT 'b#'
		CREATE DEFINER = 'u#$' FUNCTION ~f#$~() RETURNS ENUM('r#') CHARSET utf8mb4 DETERMINISTIC COMMENT 'c#' RETURN 'r#'
		CREATE DEFINER = 'u#$' TRIGGER ~g#$~ BEFORE INSERT ON ~t#$~ FOR EACH ROW SET NEW.a = 'b#'
		CREATE DEFINER = 'u#$' EVENT ~e#$~ ON SCHEDULE EVERY 1 DAY DISABLE COMMENT 'DO c#' DO SELECT 'b#'
		CREATE OR REPLACE DEFINER = 'u#$' SQL SECURITY INVOKER VIEW ~v#$~ (~k#~) AS SELECT 'b#'`), "\n")
}

func TestProgramsOfOtherClientCharacterSets(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		createPrograms := func(suffix string) {
			k.execute(listEncodedProgramStatements("latin1", "\xe9", suffix)...)
			const literals = "CONCAT(HEX(_utf8mb4'\xc3\xa9''' 'x'), HEX(_binary'\xff'), HEX(_latin1'\xe9'), HEX(_utf8'\xc3\xa9'))"
			k.execute("SET NAMES latin1", "CREATE VIEW bytes_"+suffix+" AS SELECT "+literals+" AS value",
				"CREATE FUNCTION get_bytes_"+suffix+"() RETURNS TEXT DETERMINISTIC RETURN "+literals)
			k.execute(listEncodedProgramStatements("koi8r", "\xd6", suffix)...)
			k.execute(listEncodedProgramStatements("sjis", "\x82\xa0", suffix)...)
		}
		createPrograms("loaded")
		k.follow()
		createPrograms("streamed")
		k.waitUntilApplied()
		k.RunCLI("migrate", "verify")
		for _, query := range []string{
			"ROUTINE_NAME, DEFINER, ROUTINE_COMMENT, ROUTINE_DEFINITION) FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA = DATABASE() AND ROUTINE_COMMENT <> ''",
			"l.value, s.value, get_bytes_loaded(), get_bytes_streamed()) FROM bytes_loaded l, bytes_streamed s",
			"TRIGGER_NAME, DEFINER, EVENT_OBJECT_TABLE, ACTION_STATEMENT) FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = DATABASE()",
			"EVENT_NAME, DEFINER, EVENT_COMMENT, EVENT_DEFINITION) FROM information_schema.EVENTS",
			"TABLE_NAME, DEFINER) FROM information_schema.VIEWS WHERE TABLE_SCHEMA = DATABASE()",
			"ké) FROM véstreamed",
		} {
			expected, err := sqlclient.QueryColumn(t.Context(), k.source, "SELECT CONCAT_WS('|', "+query)
			require.NoError(t, err)
			actual, err := sqlclient.QueryColumn(t.Context(), k.connect(k.Leader()), "SELECT CONCAT_WS('|', "+query)
			require.NoError(t, err)
			require.ElementsMatch(t, expected, actual)
		}
		require.Contains(t, queryValue(t, k.connect(k.Leader()), "SHOW GRANTS FOR uéstreamed"), "uéstreamed")
	})
}
