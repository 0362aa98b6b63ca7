package clients

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
)

// testClientBytesAreKept stores binary data and characters without a unique Unicode form, in each way that a driver sends a value.
func testClientBytesAreKept(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (b BLOB)", "CREATE PROCEDURE p(b BLOB) INSERT INTO t VALUES (b)")
	random := rand.New(rand.NewPCG(1, 2))
	values := []string{"\x81\x5fn", "\xa1\xc0", "\x87\x90\xfa\x5b", "\x98", "é😀"}
	for range 6 {
		value := make([]byte, 1+random.IntN(8))
		for index := range value {
			value[index] = byte(0x60 + random.IntN(0xa0))
		}
		values = append(values, string(value))
	}
	for _, collation := range strings.Fields(`utf8_general_ci utf8mb4_general_ci latin1_swedish_ci cp1251_general_ci ascii_general_ci binary
		sjis_japanese_ci cp932_japanese_ci ujis_japanese_ci eucjpms_japanese_ci euckr_korean_ci gb2312_chinese_ci`) {
		c := connect(t, endpoint, database, func(config *mysql.Config) { config.Collation, config.MultiStatements = collation, true })
		for _, value := range values {
			require.NoError(t, c.try(fmt.Sprintf(`INSERT INTO t VALUES ('%[1]s'); BEGIN; INSERT INTO t VALUES (_binary'%[1]s'), ("%[1]s"); CALL p('%[1]s');
				SET @v = '%[1]s'; INSERT INTO t VALUES (@v); PREPARE s FROM 'INSERT INTO t VALUES (?)'; EXECUTE s USING @v`, value)), "%s %x", collation, value)
			require.NoError(t, c.try("INSERT INTO t VALUES (?)", value), "%s %x", collation, value)
			require.Equal(t, strings.Repeat(fmt.Sprintf("%X;", value), 7), c.query("SELECT HEX(b) FROM t")+";", collation)
			c.execute("DELETE FROM t; COMMIT")
		}
	}
	sjis := connect(t, endpoint, database, func(config *mysql.Config) { config.Collation = "sjis_japanese_ci" })
	sjis.requireRows("815F2720,955C,955C0A", "SELECT HEX('\x81\x5f\\' '), HEX('\x95\x5c') AS `\x83\x60`, HEX('\x95\x5c\\n') AS \x83\x60")
}

func testCharacterSetWithinRequest(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (s VARCHAR(9) CHARSET utf8mb4, j JSON)")
	c := connect(t, endpoint, database, func(config *mysql.Config) { config.Collation, config.MultiStatements = "latin1_swedish_ci", true })
	c.execute("INSERT INTO t (s) VALUES ('\xe9'), (N'é'); DO ';\xe9'; SET NAMES utf8mb4; INSERT INTO t (s) VALUES ('é'); " +
		"SET NAMES latin1; SET character_set_client = binary; INSERT INTO t (s) VALUES ('\xe9'); SET NAMES latin1; UPDATE t SET j = '[\"\xe9\"]'")
	c.requireRows("C3A9;C3A9;C3A9;C3A9", "SELECT HEX(s) FROM t")
	c.requireRows("[\"\xe9\"]", "SELECT j FROM t LIMIT 1")
	c.execute("SET NAMES utf8mb3")
	require.Error(t, c.try("INSERT INTO t (s) VALUES ('😀')"))
	require.Error(t, c.try("INSERT INTO t (s) VALUES (?)", "a\xff"))
}
