package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
)

func TestFenceErrorAfterAPossibleCommitHasAnUnknownOutcome(t *testing.T) {
	fenceError := sqlerror.New(sqlerror.OptionPrevents, "The MySQL server is running with the --super-read-only option so it cannot execute this statement")
	for _, test := range []struct {
		text            string
		wasOpen, isOpen bool
		expected        uint16
	}{
		{"CALL p()", false, false, sqlerror.ErrorDuringCommit},
		{"TRUNCATE t", true, false, sqlerror.ErrorDuringCommit},
		{"LOCK TABLES t WRITE", true, false, sqlerror.ErrorDuringCommit},
		{"BEGIN; DELETE FROM t; DROP TABLE u", false, false, sqlerror.ErrorDuringCommit},
		{"TRUNCATE t", true, true, sqlerror.OptionPrevents},
		{"TRUNCATE t", false, false, sqlerror.OptionPrevents},
		{"COMMIT", true, false, sqlerror.OptionPrevents},
	} {
		found := analyzeText(test.text, lexer.Mode{})
		err := convertFenceError(fenceError, &found, test.wasOpen, test.isOpen)
		require.True(t, sqlerror.HasNumber(err, test.expected), "%+v: %v", test, err)
	}
}
