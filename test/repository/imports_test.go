// Package repository checks the source tree against its documentation.
package repository

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const internalPrefix = "github.com/transload/transload/internal/"

var root = os.DirFS("../..")

func readFile(t *testing.T, name string) string {
	t.Helper()
	content, err := fs.ReadFile(root, name)
	require.NoError(t, err)
	return string(content)
}

// readPackageOrder returns the packages in the table of docs/internals/architecture.md, from the highest to the lowest.
func readPackageOrder(t *testing.T) (order []string) {
	_, section, _ := strings.Cut(readFile(t, "docs/internals/architecture.md"), "\n## Packages\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, row := range regexp.MustCompile(`(?m)^\|.*`).FindAllString(section, -1) {
		for _, match := range regexp.MustCompile("`([^`]+)`").FindAllStringSubmatch(row, -1) {
			order = append(order, match[1])
		}
	}
	return order
}

// findRank returns the index in order of name or of its nearest listed parent, or -1.
func findRank(order []string, name string) int {
	for ; name != "."; name = path.Dir(name) {
		if rank := slices.Index(order, name); rank >= 0 {
			return rank
		}
	}
	return -1
}

func TestDiagramNamesExistingPackages(t *testing.T) {
	sections := strings.Split(readFile(t, "docs/internals/architecture.md"), "```")
	require.Len(t, sections, 3, "expected one diagram")
	matches := regexp.MustCompile(`\[(.+?)]`).FindAllStringSubmatch(sections[1], -1)
	require.NotEmpty(t, matches)
	for _, match := range matches {
		files, err := fs.Glob(root, path.Join("internal", match[1], "*.go"))
		require.NoError(t, err)
		assert.NotEmpty(t, files, "the diagram names %s", match[1])
	}
}

// Files are parsed instead of listed with `go list`, so that every build tag is covered.
func TestImportsFollowTheDocumentedOrder(t *testing.T) {
	order := readPackageOrder(t)
	for _, name := range order {
		_, err := fs.Stat(root, path.Join("internal", name))
		assert.NoError(t, err, "docs/internals/architecture.md lists %s", name)
	}
	require.NoError(t, fs.WalkDir(root, "internal", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		rank := findRank(order, path.Dir(strings.TrimPrefix(name, "internal/")))
		assert.NotEqual(t, -1, rank, "docs/internals/architecture.md does not list the package of %s", name)
		file, err := parser.ParseFile(token.NewFileSet(), name, readFile(t, name), parser.ImportsOnly)
		require.NoError(t, err)
		for _, specification := range file.Imports {
			importPath, err := strconv.Unquote(specification.Path.Value)
			require.NoError(t, err)
			if imported, isInternal := strings.CutPrefix(importPath, internalPrefix); isInternal {
				assert.GreaterOrEqual(t, findRank(order, imported), rank, "%s imports %s, which docs/internals/architecture.md does not list after it", name, imported)
			}
		}
		return nil
	}))
}

func TestProgramDoesNotLinkGoMySQLServer(t *testing.T) {
	packages, err := exec.CommandContext(t.Context(), "go", "list", "-buildvcs=false", "-deps", "../../cmd/transload").CombinedOutput()
	require.NoError(t, err, "%s", packages)
	require.Contains(t, string(packages), internalPrefix+"sql/binder")
	assert.Empty(t, regexp.MustCompile(`(?m)^github\.com/dolthub/.*`).FindAllString(string(packages), -1))
}
