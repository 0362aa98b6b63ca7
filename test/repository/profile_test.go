package repository

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// versionTestPattern matches a comparison of a source's version, a test of its product's name, and a version number in code.
var versionTestPattern = regexp.MustCompile(`(?i:server|SQL)Version(\(\))? *[<>]|[<>]=? *[\w.()]*(?i:server|SQL)Version\b|\bIsMySQL57\(|` +
	`Contains\(.*(ServerVersion|SourceVersion|"MariaDB")|Profile\(\)\.Name [=!]=|(?:[<>]=?|Version\w* =) (5[67]\d\d\d|507\d\d|[89]0[0-9]{3})\b`)

func TestOnlyTheProfileTestsTheVersionOfASource(t *testing.T) {
	for _, line := range []string{"conn.Profile().SQLVersion >= first", "if r.serverVersion < limit {", "ddl.IsMySQL57(version)", "version < 80030"} {
		require.Regexp(t, versionTestPattern, line)
	}
	require.NoError(t, fs.WalkDir(root, "internal/migration", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") || path.Dir(name) == "internal/migration/profile" {
			return err
		}
		assert.Empty(t, versionTestPattern.FindString(readFile(t, name)), "%s tests a version; add a field to profile.Profile instead", name)
		return nil
	}))
}
