package ddl

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/lexer"
)

func TestWordsThatANewerSourceRejectsAreRefused(t *testing.T) {
	limits := SourceLimits{ReservedWords: []string{"EXTERNAL"}, MissingFunctions: []string{"MD5"}}
	for sql, isRejected := range map[string]bool{
		"ALTER TABLE t ADD external BOOL": true, "ALTER TABLE t ADD digest TEXT AS (md5(id))": true,
		"ALTER TABLE t ADD `external` BOOL COMMENT 'external'": false, "ALTER TABLE d.external ADD md5 TEXT": false,
	} {
		require.Equal(t, isRejected, limits.CheckWords(sql, lexer.Mode{}, true) != nil, sql)
	}
}

func TestIntervalUnitsAreRefusedOnlyAsNames(t *testing.T) {
	for sql, isRejected := range map[string]bool{
		"SELECT a AS year_month": true, "SELECT a + INTERVAL 1 DAY year_month": true, "SELECT EXTRACT(YEAR_MONTH FROM a) YEAR_MONTH": true,
		"SELECT a + INTERVAL (b) DAY_HOUR FROM t day_hour":                                                              true,
		"SELECT `year_month`, 'year_month', t.year_month, @year_month, EXTRACT(YEAR_MONTH FROM a)":                      false,
		"SELECT a + INTERVAL day DAY_HOUR + INTERVAL 1 + DAY(a - INTERVAL t.day DAY) DAY_HOUR":                          false,
		"SELECT a + INTERVAL CASE WHEN b THEN day ELSE EXTRACT(DAY FROM a) END YEAR_MONTH":                              false,
		"CREATE EVENT e ON SCHEDULE EVERY '1:30' HOUR_MINUTE DO DO NOW() - INTERVAL .5 DAY_HOUR - INTERVAL 1. DAY_HOUR": false,
	} {
		require.Equal(t, isRejected, new(SourceLimits).CheckWords(sql, lexer.Mode{}, false) != nil, sql)
	}
}
