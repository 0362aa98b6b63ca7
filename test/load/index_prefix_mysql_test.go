//go:build mysql

package load_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestPrefixOfVirtualColumn(t *testing.T) {
	t.Parallel()
	for version, options := range map[string][]string{"8.4": nil, "5.7": {mysqltest.MySQL57}} {
		server := mysqltest.Start(t, options...)
		for name, c := range map[string]struct {
			expression, keys string
			isRejected       bool
		}{
			"NoKey":       {"id / 7", "ADD KEY (v(10))", true},
			"Unique":      {"id / 7", "ADD UNIQUE (id, v(10))", true},
			"WholeColumn": {"id / 7", "ADD KEY (v(10)), ADD KEY (v)", false},
			"NoSetting":   {"id + 7", "ADD KEY (v(10))", false},
			"TimeZone":    {"input", "ADD KEY (v(10))", false},
		} {
			t.Run(version+"/"+name, func(t *testing.T) {
				f := newFixture(t, server)
				f.execute(fmt.Sprintf("CREATE TABLE t (id INT, input TIMESTAMP NULL, v VARCHAR(30) AS (CONCAT(%s)))", c.expression), "ALTER TABLE t "+c.keys)
				checked, err := preflight.Run(f.ctx, preflight.Options{Source: f.config, Selection: source.Selection{Databases: []string{f.database}}})
				require.NoError(t, err)
				assert.Equal(t, c.isRejected, slices.ContainsFunc(checked.Findings, func(finding preflight.Finding) bool {
					return finding.Severity == preflight.SeverityError && strings.Contains(finding.Problem, scan.UnreadableIndexProblem)
				}))
				f.load(load.Options{})
				compared, err := f.tryVerify(verify.Options{}, func() {})
				require.NoError(t, err)
				assert.Equal(t, c.isRejected, strings.Contains(fmt.Sprint(compared.ListDifferences()), scan.UnreadableIndexHint))
			})
		}
	}
}
