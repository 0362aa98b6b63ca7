package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
)

func TestTablesWithDifferentBottlenecksAreReadTogether(t *testing.T) {
	newJob := func(name string, kind catalog.Kind, rowBytes, tableBytes int64) *Job {
		table := &catalog.Table{
			Name: name, Columns: []catalog.Column{{Type: catalog.Type{Kind: catalog.KindInt}}, {Type: catalog.Type{Kind: kind}}},
			Primary: &catalog.Index{Parts: []catalog.IndexPart{{}}},
		}
		return &Job{Targets: []*Target{{Table: table, Ranges: []Range{{}}, EstimatedRows: tableBytes / rowBytes, EstimatedBytes: tableBytes}}}
	}
	blocked := newJob("blocked", catalog.KindJSON, 1000, 1<<30)
	jobs := []*Job{
		blocked, newJob("small", catalog.KindVarChar, 4000, 1<<20), newJob("narrow", catalog.KindInt, 20, 1<<30), newJob("later", catalog.KindInt, 20, 1<<30),
		newJob("documents", catalog.KindJSON, 1000, 1<<28), newJob("wide", catalog.KindVarChar, 4000, 1<<32),
	}
	var names []string
	for range 6 {
		target := selectInterleavedJob(jobs, func(job *Job) bool { return job != blocked }).Targets[0]
		target.requestedRowCount += target.EstimatedRows / 10
		names = append(names, target.Table.Name)
	}
	require.ElementsMatch(t, []string{"narrow", "narrow", "documents", "documents", "wide", "wide"}, names)
}
