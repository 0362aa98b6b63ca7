package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
)

func TestIntroducerKeepsTheBytesOfAdjacentStrings(t *testing.T) {
	latin1, _ := catalog.LookupDefaultCollation("latin1")
	decoder := textDecoder{client: latin1, connection: latin1}
	require.Equal(t, "SELECT _binary'a' '\xe9', 'a' 'é'", decoder.decodeStatements("SELECT _binary'a' '\xe9', 'a' '\xe9'"))
}

func TestSwe7HasLettersOnlyInsideQuotes(t *testing.T) {
	swe7, _ := catalog.LookupDefaultCollation("swe7")
	decoder := textDecoder{client: swe7, connection: swe7}
	require.Equal(t, "SELECT @a | 1, 'ä\nÖ', _binary'{' FROM `ö`", decoder.decodeStatements("SELECT @a | 1, '{\\n\\\\', _binary'{' FROM `|`"))
}
