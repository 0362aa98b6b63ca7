package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestCollationThatAnOldMemberLacksIsRejected(t *testing.T) {
	server := enginetest.Start(t)
	client := server.Connect(t)
	for _, statement := range []string{
		"CREATE TABLE a (s CHAR(1) COLLATE latin1_german2_ci)",
		"CREATE TABLE b (s CHAR(1) CHARSET utf8mb3, CHECK (s COLLATE utf8_general_mysql500_ci > 's'))",
		"CREATE DATABASE d COLLATE ucs2_general_mysql500_ci",
		"SET GLOBAL collation_server = latin1_german2_ci",
	} {
		server.Log.HasOldMember.Store(true)
		_, err := client.Run(t.Context(), statement)
		require.ErrorContains(t, err, "upgrade every node first", statement)
		server.Log.HasOldMember.Store(false)
		client.MustExecute(statement)
	}
}
