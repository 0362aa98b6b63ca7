//go:build mysql

package sqlengine_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sqlclient"
	"github.com/transload/transload/internal/sqlengine/sqlenginetest"
	"github.com/transload/transload/internal/sqlerror"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestEveryVariableOfMySQLIsReadableOrRefused(t *testing.T) {
	names, err := sqlclient.QueryColumn(t.Context(), mysqltest.Start(t).Connect(t, ""), "SHOW VARIABLES")
	require.NoError(t, err)
	require.Greater(t, len(names), 500)
	client := sqlenginetest.Start(t).Connect(t)
	for _, name := range names {
		_, err := client.Run(t.Context(), "SELECT @@"+name)
		assert.True(t, err == nil || sqlerror.HasNumber(err, sqlerror.NotSupportedYet), "%s: %v", name, err)
	}
}
