package fulltext

import (
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
)

// Stored entries depend on these sets, and Go's tables of Unicode change with its releases.
func TestWordCharactersAreStable(t *testing.T) {
	require.EqualValues(t, 0x65a59168, crc32.ChecksumIEEE(fmt.Append(nil, *getUnicodeCharacters(), *getLatin1Characters())))
}

// The settings of every MySQL and MariaDB source include transload_mysql_version.
func TestEmptyStopwordFileDisablesStopwords(t *testing.T) {
	settings := ParseSettings(map[string]string{"ft_stopword_file": "", "transload_mysql_version": "80402"})
	require.Equal(t, catalog.StopwordsNone, settings.MyISAM.Stopwords)
}
