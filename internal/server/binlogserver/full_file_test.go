package binlogserver_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/store/logentry"
)

func TestFullFileEndsBeforeTheNextTransaction(t *testing.T) {
	n := openNode(t, binlogserver.Options{FS: vfs.NewMem()}, 0)
	n.apply(&logentry.Transaction{Origin: logentry.OriginClient, CommitTime: time.Now(), Statement: &logentry.Statement{SQL: strings.Repeat(" ", 128<<20)}})
	files, err := n.ListFiles()
	require.NoError(t, err)
	require.Len(t, files, 2)
}
