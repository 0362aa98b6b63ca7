package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizeIsNeverGuessed(t *testing.T) {
	var size byteSize
	for text, expected := range map[string]byteSize{"1.5MB": 1_500_000, " 2 gib ": 2 << 30, "0": 0, "0MB": 0} {
		require.NoError(t, size.Set(text))
		require.Equal(t, expected, size, text)
	}
	for _, text := range []string{"1,5MB", "1,500MB", "0.5", "-1MB", "1 5MB", ""} {
		require.Error(t, size.Set(text), text)
	}
}

func TestDefaultMemoryBudget(t *testing.T) {
	require.EqualValues(t, 32<<30, computeDefaultMemoryBudget(64<<30, "db1:4000", 5))
	require.EqualValues(t, 512<<20, computeDefaultMemoryBudget(1<<30, ":4000", 0))
	require.EqualValues(t, 4<<30, computeDefaultMemoryBudget(64<<30, "127.0.0.1:4000", 0))
	require.EqualValues(t, 1<<30, computeDefaultMemoryBudget(10<<30, "127.0.0.1:4000", 5))
	require.EqualValues(t, minimumMemoryBudget, computeDefaultMemoryBudget(1<<30, "127.0.0.1:4000", 5))
}

func TestEachCommandHasItsOwnTimeout(t *testing.T) {
	const tables = "timeout = '12h'\n[migrate.cutover]\ntimeout = '5s'"
	for _, test := range []struct{ content, command, expectedValue, expectedError string }{
		{"timeout = '12h'", "migrate wait", "12h0m0s", ""},
		{"timeout = '12h'", "migrate cutover", "", "[migrate.cutover]"},
		{"[migrate]\ntimeout = '12h'", "migrate rollback", "", "[migrate.rollback]"},
		{"[migrate.wait]\ntimeout = '12h'", "migrate cutover", "30s", ""},
		{tables, "migrate cutover", "5s", ""},
		{tables, "migrate wait", "12h0m0s", ""},
		{"[migrate.wiat]\ntimeout = '1h'", "migrate wait", "", `"wiat" is not a command`},
		{"[migrate.wait]\nmemory = '1GiB'", "migrate cutover", "", `"memory" is not a flag`},
	} {
		path := filepath.Join(t.TempDir(), "transload.toml")
		require.NoError(t, os.WriteFile(path, []byte(test.content), 0o600))
		command, _, err := NewRootCommand("").Find(strings.Fields(test.command))
		require.NoError(t, err)
		if err := applyConfigFile(command, path); test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError)
		} else {
			require.NoError(t, err)
			require.Equal(t, test.expectedValue, command.Flag("timeout").Value.String(), "%+v", test)
		}
	}
}

func TestPathFlagsRejectURLs(t *testing.T) {
	t.Chdir(t.TempDir())
	execute := func(arguments ...string) error {
		root := NewRootCommand("test")
		root.SetArgs(arguments)
		root.SetOut(io.Discard)
		return root.Execute()
	}
	for _, commandLine := range []string{
		"backup --previous", "backup --encryption-key-file", "restore --data-dir", "certificates db1 --output", "cluster down --data-dir",
		"node --witness-dir", "node --slow-query-log", "node --audit-log", "node --pid-file", "node --tls-dir", "status --tls-ca", "status --config", "migrate start --dump",
	} {
		arguments := strings.Fields(commandLine)
		err := execute(append(arguments, "s3://key:secret@bucket/x")...)
		require.ErrorContains(t, err, arguments[len(arguments)-1]+": expected a local")
		require.NotContains(t, err.Error(), "secret")
	}
	require.NoError(t, os.WriteFile("transload.toml", []byte("output = 'GS://bucket/x'"), 0o600))
	require.ErrorContains(t, execute("certificates", "db1", "--config", "transload.toml"), "--output: expected a local directory")
	require.NoError(t, execute("certificates", "db1", "--output", "./s3://bucket"))
}
