package sqlvalue

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
)

const pinnedDataMessage = "stored keys depend on this data: raise statemachine.FunctionsVersion, and rebuild the keys that change"

func TestTimeZoneRulesArePinned(t *testing.T) {
	require.Equal(t, "8f55634d05f8bca1f7bc7c69c5933428c69357e0bdf565e5ba224e3f88ff12e8", fmt.Sprintf("%x", sha256.Sum256([]byte(zoneArchive))), pinnedDataMessage)
	for _, name := range ListTimeZoneNames() {
		_, isValid := ParseTimeZone(name)
		require.True(t, isValid, name)
	}
}

func TestCollationWeightsArePinned(t *testing.T) {
	var text []byte
	for code := rune(1); code <= 0x20000; code++ {
		if utf8.ValidRune(code) {
			text = utf8.AppendRune(text, code)
		}
	}
	hash := sha256.New()
	for collation := catalog.Collation(1); collation < 512; collation++ {
		if collation.IsSupported() {
			converted, _ := Transcode(string(text), collation, catalog.CollationDefault)
			hash.Write(appendStringKey(nil, converted, collation))
		}
	}
	require.Equal(t, "6f413f5bd90f48bb09fb53ef4de0fd8709d61bfb68fe4d6f286180917b692984", fmt.Sprintf("%x", hash.Sum(nil)), pinnedDataMessage)
}
