package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestChainOfAReadWriteTransactionIsSplit(t *testing.T) {
	node := enginetest.Start(t)
	for begin, expected := range map[string]string{
		"BEGIN": "COMMIT", "START TRANSACTION READ WRITE": "COMMIT", "START TRANSACTION WITH CONSISTENT SNAPSHOT": "COMMIT", "START TRANSACTION READ ONLY": "",
	} {
		session := node.NewSession(engine.SessionOptions{})
		parse := func(text string) *engine.Statement {
			statement, _, err := session.Parse(text)
			require.NoError(t, err)
			return statement
		}
		session.RecordCharacteristics(parse(begin), false)
		endText, _ := session.SplitChain(parse("COMMIT AND CHAIN"))
		require.Equal(t, expected, endText, begin)
		session.Close()
	}
}
