package schemachange_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// The rows of the table without a key take the general path, which sorts them.
func TestIntegerKeyConversionsMatchASortedBuild(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for _, sqlMode := range []string{"", strictSQLMode} {
		for _, newType := range []string{"tinyint", "smallint", "int unsigned", "bigint", "bigint unsigned"} {
			var outcomes []string
			for _, keys := range [][2]string{{", PRIMARY KEY (c, id DESC)", ""}, {"", ", ADD PRIMARY KEY (c, id DESC)"}} {
				require.NoError(t, h.execute("CREATE TABLE t (id int NOT NULL, c char(1) NOT NULL"+keys[0]+")"))
				h.insert("t", "300|a", "200|a", "0|a", "-1|a", "-300|a", "7|B", "-7|b")
				request := h.newRequest("ALTER TABLE t MODIFY id " + newType + " NOT NULL" + keys[1])
				request.Session.SQLMode = sqlMode
				var errorNumber uint16
				if err := h.executeRequest(request); err != nil {
					rejection, isRejection := sqlerror.As(err)
					require.True(t, isRejection, "%v", err)
					errorNumber = rejection.Number
				}
				outcomes = append(outcomes, fmt.Sprint(errorNumber, h.readLines("t")))
				require.NoError(t, h.execute("DROP TABLE t"))
			}
			require.Equal(t, outcomes[1], outcomes[0], "%s with sql_mode %q", newType, sqlMode)
		}
	}
}
