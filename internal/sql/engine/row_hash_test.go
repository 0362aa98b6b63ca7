package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func formatRowHash(fields string, digitCount int) string {
	return fmt.Sprintf("CAST(CONV(LEFT(SHA2(CONCAT_WS(_binary',' COLLATE `binary`, %s), 256), %d), 16, 10) AS UNSIGNED)", fields, digitCount)
}

func TestRowHashesAgreeWithTheirGeneralEvaluation(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	createSequence(client)
	client.MustExecute(`CREATE TABLE t (id INT PRIMARY KEY, k BIGINT, u BIGINT UNSIGNED, z INT(6) ZEROFILL, s VARCHAR(20), w VARCHAR(9) CHARSET utf16, c CHAR(5),
			f BINARY(4), d DECIMAL(9, 2), m TIMESTAMP(3), e ENUM('x', 'y'), b LONGBLOB, KEY (k));
		INSERT INTO t SELECT i, NULLIF(i % 7, 3) - 4, 18446744073709551615 - i, i, IF(i % 5 = 0, NULL, REPEAT('é', i % 3)), i, i % 9, i, -i / 7,
			FROM_UNIXTIME(1e9 + i / 3), 1 + i % 2, IF(i % 100 = 0, REPEAT('b', 1000 * i), NULL) FROM n`)
	for _, fields := range []string{"id, k, u, z", "ISNULL(s), LENGTH(s), s", "s", "k", "LENGTH(w), w, LENGTH(c), c, f", "d, m, e, LENGTH(id)", "id, LENGTH(b), b"} {
		for _, query := range []string{
			"SELECT COUNT(*), BIT_XOR(%s) FROM t", "SELECT SUM(%s) FROM t WHERE id > 17 AND s <> 'é'", "SELECT BIT_XOR(%s) FROM t FORCE INDEX (k) WHERE k > 0",
			"SELECT ANY_VALUE(s), MAX(%s) FROM t WHERE id > 7", "SELECT BIT_XOR(%s) FROM t WHERE id < 0",
			"SELECT o.s, (SELECT BIT_XOR(%s) FROM t WHERE id < o.id), o.k FROM t o WHERE o.id < 9",
		} {
			// The second count reuses the plan of the first.
			for _, digitCount := range []int{16, 15} {
				expected := client.MustExecute(fmt.Sprintf(query, "0 + "+formatRowHash(fields, digitCount))).String()
				actual := fmt.Sprintf(query, formatRowHash(fields, digitCount))
				require.Equal(t, expected, client.MustExecute(actual).String(), actual)
			}
		}
	}
}

func TestRowHashesCopyNoValue(t *testing.T) {
	const rowCount = 500
	client := enginetest.Start(t).Connect(t)
	createSequence(client)
	client.MustExecute(fmt.Sprintf("CREATE TABLE t (id INT PRIMARY KEY, s TEXT NOT NULL); INSERT INTO t SELECT i, '%s' FROM n WHERE i <= %d", strings.Repeat("x", 900), rowCount))
	query := "SELECT COUNT(*), BIT_XOR(" + formatRowHash("id, LENGTH(s), s", 16) + ") FROM t"
	require.Less(t, testing.AllocsPerRun(5, func() { client.MustExecute(query) }), 4.0*rowCount)
}
