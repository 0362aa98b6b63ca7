package source

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseURL(t *testing.T) {
	for text, expected := range map[string]Config{
		"mysql://root@127.0.0.1:3307":              {Address: "127.0.0.1:3307", User: "root", TLSMode: TLSDisabled, PrefersTLS: true},
		"mysql://a%40b:p%40ss%2F@[::1]/":           {Address: "[::1]:3306", User: "a@b", Password: "p@ss/", TLSMode: TLSDisabled, PrefersTLS: true},
		"mysql://u@localhost?compression=zstd":     {Address: "localhost:3306", User: "u", TLSMode: TLSDisabled, PrefersTLS: true, Compression: CompressionZstd},
		"mysql://u@localhost?stream-connections=4": {Address: "localhost:3306", User: "u", TLSMode: TLSDisabled, PrefersTLS: true, StreamConnectionCount: 4},
		"mysql://u@localhost?health-throttle=OFF":  {Address: "localhost:3306", User: "u", TLSMode: TLSDisabled, PrefersTLS: true, IgnoresHealth: true},
		"mysql://u:p@db.example":                   {Address: "db.example:3306", User: "u", Password: "p", TLSMode: TLSVerifyIdentity},
		"mysql://u@db.example?ssl-mode=REQUIRED":   {Address: "db.example:3306", User: "u", TLSMode: TLSRequired},
	} {
		actual, err := ParseURL(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		actual, err = ParseURL(actual.URL())
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestPasswordIsNeverShown(t *testing.T) {
	const password = "hunter2"
	for _, text := range []string{
		"postgres://u:hunter2@h", "mysql://u:hunter2@", "mysql://u:hunter2@h/database", "mysql://u:hunter2%zz@h", "mysql://u:a/hunter2@h",
		"mysql://u:1?hunter2@h", "mysql://u:hunter2@h?ssl-mode=maybe", "mysql://u@h?password=hunter2",
		"mysql://u:hunter2@h?ssl-mode=verify-ca", "mysql://u:hunter2@h?ssl-ca-pem=x", "mysql://u@h?compression=hunter2", "mysql://u@h?health-throttle=hunter2",
		"mysql://u@h?stream-connections=hunter2", "mysql://u@h?stream-connections=0", "mysql://u@h?stream-connections=9",
	} {
		_, err := ParseURL(text)
		require.Error(t, err, text)
		require.NotContains(t, err.Error(), password)
	}
	config := Config{Address: "h:1", User: "u", Password: password}
	var output strings.Builder
	slog.New(slog.NewJSONHandler(&output, nil)).Info("", "source", config)
	fmt.Fprintf(&output, "%v %+v %s", config, config, &config)
	require.Equal(t, 4, strings.Count(output.String(), "mysql://u@h:1"))
	require.NotContains(t, output.String(), password)
}

func TestSplitCellsRefusesTruncatedRows(t *testing.T) {
	packet := append([]byte("\xfb\x00\xfc\x2c\x01"), make([]byte, 300)...)
	cells, ok := splitCells(nil, packet)
	require.True(t, ok)
	require.Equal(t, [][]byte{nil, {}, make([]byte, 300)}, cells)
	for length := 3; length < len(packet); length++ {
		_, ok := splitCells(nil, packet[:length])
		require.False(t, ok, "length %d", length)
	}
}
