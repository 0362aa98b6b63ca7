package rehearsal

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/sql/lexer"
)

func TestDeterminismCoversViewsAndFunctions(t *testing.T) {
	objects := []*catalog.Object{
		{Kind: catalog.ObjectView, Name: "Latest", Body: "select * from other.latest limit 1"},
		{Kind: catalog.ObjectView, Name: "priced", Body: "select `price`(id) from t"},
		{Kind: catalog.ObjectFunction, Name: "price"},
	}
	for text, expected := range map[string]determinism{
		"SELECT 'rand()', version, NOW() FROM t": {},
		"SELECT a FROM t LIMIT 1":                {limitOffset: 16},
		"SELECT SUM(a) FROM t GROUP BY b":        {hasArbitraryText: true, hasInexactFloats: true},
		"SELECT * FROM latest":                   {hasArbitraryRows: true},
		"SELECT * FROM priced":                   {dependsOnSession: true},
		"SELECT * FROM t WHERE id = @id":         {dependsOnSession: true},
		"SELECT * FROM `mysql` . user":           {dependsOnSession: true},
	} {
		assert.Equal(t, expected, analyzeDeterminism(text, "ONLY_FULL_GROUP_BY", objects), text)
	}
	assert.True(t, analyzeDeterminism("SELECT a, COUNT(*) FROM t", "", nil).hasArbitraryRows)
}

func TestReportCountsPendingStatements(t *testing.T) {
	validator, response := New(), proxy.Response{Samples: []proxy.Sample{{Digest: 1}, {Digest: 2}}}
	validator.AddSamples(response)
	assert.Equal(t, 2, validator.GetReport().PendingCount)
	validator.finishSample(validator.queue[0], outcome{})
	validator.finishSample(validator.queue[0], outcome{kind: KindRejected})
	validator.AddSamples(response)
	assert.Equal(t, 1, validator.GetReport().PendingCount, "an unconfirmed finding is pending, and a repeated sample is not")
}

func TestRefusalsShowNoLiteral(t *testing.T) {
	const text = "SELECT f('Secret word', 4711)"
	assert.Equal(t, "error 1064", DescribeRejection(lexer.NewSyntaxError(text, 1), text, lexer.Mode{}))
	assert.Contains(t, DescribeRejection(sqlerror.NewUnsupported("the locale secret of f with 4711"), text, lexer.Mode{}), "the locale ? of f with ?")
}
