package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestResultMetadataKeepsTheCaseOfAliases(t *testing.T) {
	client := connectWithNameCase(t, catalog.NameCaseLower)
	client.MustExecute("CREATE TABLE Orders (id INT); CREATE VIEW Recent AS SELECT 1 AS id")
	var actual []string
	for _, field := range client.MustExecute("WITH q AS (SELECT 1) SELECT * FROM ORDERS, orders Other, (SELECT 1) Derived, RECENT, Q").Fields {
		actual = append(actual, field.Table+"/"+field.OrgTable)
	}
	require.Equal(t, []string{"ORDERS/orders", "Other/orders", "Derived/", "RECENT/recent", "Q/"}, actual)
}

func TestNameCaseChangeAppliesToCachedStatements(t *testing.T) {
	const query = "SELECT D.a FROM (SELECT 1 AS a) d"
	engine := enginetest.Start(t)
	client := engine.Connect(t)
	client.RequireError(query, sqlerror.UnknownColumn)
	require.NoError(t, setNameCase(t, engine, catalog.NameCaseLower))
	client.RequireRows(query, "1")
	require.NoError(t, setNameCase(t, engine, catalog.NameCaseSensitive))
	client.RequireError(query, sqlerror.UnknownColumn)
}
