package verify

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDefinitionsDifferOnlyInWhatAffectsResults(t *testing.T) {
	const definition = "CREATE TABLE t (a INT, b INT COMMENT 'note', KEY (a), UNIQUE (b)) PARTITION BY HASH (b) PARTITIONS 2"
	inCluster, err := parseDefinition("shop", definition, 0)
	require.NoError(t, err)
	for _, test := range []struct {
		inCluster, onSource, expectedDifference string
		affectsReads                            bool
	}{
		{"'note'", "'other'", "", false},
		{"KEY (a)", "KEY (a) USING BTREE", "", false},
		{"KEY (a), ", "", "only the cluster has KEY `a` (`a`)", false},
		{", UNIQUE (b)", "", "only the cluster has UNIQUE KEY `b` (`b`)", true},
		{"a INT", "a BIGINT", "only the source has `a` bigint", true},
		{"a INT, b INT", "b INT, a INT", "the order of the columns differs", true},
		{"HASH", "LINEAR HASH", "only the source has PARTITION BY LINEAR HASH (`b`) with 2 parts", true},
	} {
		onSource, err := parseDefinition("shop", strings.Replace(definition, test.inCluster, test.onSource, 1), 0)
		require.NoError(t, err)
		actual := compareClauses("", onSource, inCluster)
		assert.Equal(t, test.expectedDifference, append(actual.Differences, "")[0], test.inCluster)
		assert.Equal(t, test.affectsReads, actual.AffectsReads, test.inCluster)
	}
}
