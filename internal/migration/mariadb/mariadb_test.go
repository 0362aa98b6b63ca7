package mariadb

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
)

func TestTranslateTableConvertsDefaults(t *testing.T) {
	format := func(column string) string {
		return "CREATE TABLE `t` (\n  `c` " + column + "\n) ENGINE=InnoDB DEFAULT CHARSET=latin1"
	}
	for printed, expected := range map[string]string{
		"int(11) DEFAULT -5":                                 "int(11) DEFAULT '-5'",
		"double DEFAULT 1e-30":                               "double DEFAULT '1e-30'",
		"bit(3) DEFAULT b'101'":                              "bit(3) DEFAULT b'101'",
		"int(11) DEFAULT `other`":                            "int(11) DEFAULT (`other`)",
		"int(11) DEFAULT -`other`":                           "int(11) DEFAULT (-`other`)",
		"text DEFAULT 'DEFAULT 1' COMMENT 'VIRTUAL /*'":      "text DEFAULT ('DEFAULT 1') COMMENT 'VIRTUAL /*'",
		"text DEFAULT NULL":                                  "text DEFAULT NULL",
		"date DEFAULT current_timestamp()":                   "date DEFAULT (current_timestamp())",
		"datetime(3) DEFAULT current_timestamp(3)":           "datetime(3) DEFAULT current_timestamp(3)",
		"char(9) DEFAULT concat(')',left('ab',1)) INVISIBLE": "char(9) DEFAULT (concat(')',left('ab',1))) INVISIBLE",
		"int(11) DEFAULT (1 + (2)) CHECK (`c` > 0)":          "int(11) DEFAULT (1 + (2)) CHECK (`c` > 0)",
	} {
		actual, unsupportedFeature := TranslateTable(format(printed))
		assert.Empty(t, unsupportedFeature, printed)
		assert.Equal(t, format(expected), actual)
	}
}

func TestTranslateStatement(t *testing.T) {
	server, session := profile.ForServer("5.5.5-10.11.19-MariaDB"), ddl.Session{Database: "shop"}
	for _, test := range []struct {
		logged, expected string
		isRepeatable     bool
	}{
		{"create user u identified by 'secret'", "FLUSH PRIVILEGES", true},
		{"DROP TABLE a /*M!100100 , b */ /*M!110000 , c */ /*!50700 , d */ /*!40000 , `/*M!e` */", "DROP TABLE a /*! , b */ /* , c */ /* , d */ /*! , `/*M!e` */", true},
		{"ALTER TABLE shop.t ADD KEY k (a, b), DROP INDEX j, ALGORITHM = INPLACE", "ALTER TABLE shop.t ADD KEY k (a, b), DROP INDEX j, ALGORITHM = INPLACE", true},
		{"ALTER TABLE t ADD KEY k (a), ADD c INT", "ALTER TABLE t ADD KEY k (a), ADD c INT", false},
		{"ALTER TABLE t DROP KEY k PARTITION BY KEY ()", "ALTER TABLE t DROP KEY k PARTITION BY KEY ()", false},
		{"ALTER ONLINE TABLE IF EXISTS t NOWAIT ADD INDEX IF NOT EXISTS (a)", "ALTER TABLE t FORCE, ADD INDEX (a)", false},
		{"DROP INDEX IF EXISTS k ON shop.t", "ALTER TABLE shop.t FORCE", false},
		{"RENAME TABLE IF EXISTS nowait WAIT 3 TO b", "RENAME TABLE nowait TO b", true},
		{"RENAME TABLE a TO b /* it's */ /*M!, c TO d */ # '", "RENAME TABLE a TO b /* it's */ /*! , c TO d */ # '", true},
		{"TRUNCATE nowait NOWAIT", "TRUNCATE nowait", true},
		{"DROP SEQUENCE IF EXISTS s", "DROP /* SEQUENCE */ TABLE IF EXISTS s", false},
	} {
		actual := TranslateStatement(test.logged, session, server)
		assert.Equal(t, test.expected, strings.Join(strings.Fields(actual), " "))
		classification, err := ddl.Classify(session, actual)
		assert.NoError(t, err, actual)
		assert.Equal(t, test.isRepeatable, IsRepeatable(actual, lexer.Mode{}, classification), actual)
	}
}

func TestTranslateAccountKeepsOnlyItsOwnGrants(t *testing.T) {
	actual := TranslateAccount(accounts.Name{User: "r", Host: "%"}, "", []string{
		"GRANT `inner` TO `r` WITH ADMIN OPTION", "GRANT READ_ONLY ADMIN ON *.* TO `r`", "GRANT SELECT (`a`, `TO`), DELETE HISTORY ON `d`.`t` TO `r`", "GRANT DROP ON *.* TO `inner`",
	})
	assert.Equal(t, []string{
		"CREATE USER `r`@`%` ACCOUNT LOCK", "GRANT `inner` TO `r`@`%` WITH ADMIN OPTION", "GRANT USAGE ON *.* TO `r`@`%`", "GRANT SELECT (`a`, `TO`) ON `d`.`t` TO `r`@`%`",
	}, actual)
}
