package faults

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGuaranteesPageNamesExistingTests(t *testing.T) {
	repository, declarationPattern := os.DirFS("../.."), regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	needsMySQL := map[string]bool{}
	for _, directory := range []string{"internal", "test"} {
		require.NoError(t, fs.WalkDir(repository, directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			content, err := fs.ReadFile(repository, path)
			for _, match := range declarationPattern.FindAllStringSubmatch(string(content), -1) {
				needsMySQL[match[1]] = strings.HasPrefix(string(content), "//go:build mysql")
			}
			return err
		}))
	}
	for _, pagePath := range []string{"docs/reference/guarantees.md", "docs/internals/testing.md"} {
		page, err := fs.ReadFile(repository, pagePath)
		require.NoError(t, err)
		references := regexp.MustCompile("`(Test\\w+)`(†)?").FindAllStringSubmatch(string(page), -1)
		require.NotEmpty(t, references)
		for _, reference := range references {
			isTagged, exists := needsMySQL[reference[1]]
			require.True(t, exists, "%s names %s, which does not exist", pagePath, reference[1])
			require.Equal(t, isTagged, reference[2] != "", "the † mark of %s must match its build tag", reference[1])
		}
	}
}
