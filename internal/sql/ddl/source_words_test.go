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
