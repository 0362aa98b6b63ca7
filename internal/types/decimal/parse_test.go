package decimal

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	wide "vitess.io/vitess/go/mysql/decimal"
)

func TestShortNumbersParseAsWideOnes(t *testing.T) {
	const alphabet = "000011234567899.-"
	random, parsedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		text := make([]byte, random.IntN(21))
		for i := range text {
			text[i] = alphabet[random.IntN(len(alphabet))]
		}
		actual, ok := parseShort(text)
		if !ok {
			continue
		}
		parsedCount++
		expected, err := wide.NewFromMySQL(text)
		require.NoError(t, err)
		require.Equal(t, newFromWide(expected), actual, string(text))
		expected, err = wide.NewFromString(string(text))
		require.NoError(t, err)
		require.Equal(t, newFromWide(expected), actual, string(text))
	}
	require.Greater(t, parsedCount, 5000)
}
