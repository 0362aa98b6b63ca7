package fulltext

import (
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
)

// Stored entries depend on these sets, and Go's tables of Unicode change with its releases.
func TestWordCharactersAreStable(t *testing.T) {
	require.EqualValues(t, 0x65a59168, crc32.ChecksumIEEE(fmt.Append(nil, *getUnicodeCharacters(), *getLatin1Characters())))
}
