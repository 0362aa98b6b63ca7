//go:build mysql

package migration_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeDocumentsKeepTheirTypes(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		const typed = "JSON_ARRAY(1, 1e0, 1.50, CAST(1 AS UNSIGNED), DATE '2020-01-02', '2020-01-02', CAST(REPEAT('x', 60) AS BINARY), CHAR(31 USING utf8mb4))"
		k.execute("CREATE TABLE documents (id INT PRIMARY KEY, body JSON)", "CREATE TABLE keyless (body JSON)", "INSERT INTO keyless VALUES ("+typed+")",
			"INSERT INTO documents VALUES (1, JSON_OBJECT('', "+typed+", 'a\"', 2, 'k', "+typed+", 'many', CAST(CONCAT('[', REPEAT('[1],', 70000), '1]') AS JSON))), "+
				"(2, JSON_ARRAY(TIME '72:00:00'))")
		k.follow()
		k.RunCLI("migrate", "verify")
		expressions := "body->>'$.k[7]', JSON_LENGTH(body->'$.many')"
		for index := range 16 {
			expressions += fmt.Sprintf(", JSON_TYPE(JSON_EXTRACT(body->'$.*', '$[%d][%d]'))", index/8, index%8)
		}
		for _, query := range []string{"SELECT CONCAT_WS(' ', " + expressions + ") FROM documents WHERE id = 1", "SELECT body FROM documents WHERE id = 2"} {
			require.Equal(t, queryValue(t, k.source, query), queryValue(t, k.connect(k.Leader()), query))
		}
	})
}

func TestLargeDocumentsWithoutKeyKeepTheirTypes(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("SET GLOBAL log_output = 'TABLE'", "SET GLOBAL general_log = ON")
		const large = "CAST(CONCAT('[', REPEAT('null,', 300000), 'null]') AS JSON)"
		k.execute("CREATE TABLE documents (number INT, body JSON)", "INSERT INTO documents VALUES (1, '[1]'), (2, JSON_ARRAY(1.5, "+large+")), "+
			"(3, JSON_ARRAY(1.5)), (4, JSON_ARRAY(1.5e0, "+large+"))",
			"CREATE TABLE requests (body JSON)", "INSERT INTO requests VALUES (JSON_ARRAY(REPEAT('1,', 5000)))")
		k.follow()
		require.Equal(t, "0", queryValue(t, k.source, "SELECT COUNT(*) FROM mysql.general_log WHERE argument LIKE 'SELECT %`body`%`requests`%LIMIT 1 OFFSET 0'"))
		// With statistics, the second read takes the types by their learned paths.
		k.execute("ANALYZE TABLE documents")
		k.RunCLI("migrate", "verify")
		require.Equal(t, "INTEGER,DECIMAL,DECIMAL,DOUBLE", queryValue(t, k.connect(k.Leader()), "SELECT GROUP_CONCAT(JSON_TYPE(body->'$[0]') ORDER BY number) FROM documents"))
	})
}
