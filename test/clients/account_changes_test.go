package clients

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestPluginWithoutAPasswordExpiresTheAccount(t *testing.T) {
	t.Parallel()
	endpoint := clustertest.Start(t, 1).Leader().Endpoint
	root := connect(t, endpoint, "")
	endpoint.User, endpoint.Password = "u", ""
	root.execute("CREATE USER u IDENTIFIED WITH caching_sha2_password")
	connect(t, endpoint, "").execute("SELECT 1")
	root.execute("ALTER USER u IDENTIFIED WITH caching_sha2_password PASSWORD EXPIRE NEVER")
	requireErrorNumber(t, 1862, openPool(t, endpoint, "").PingContext(t.Context()), "a login without a password")
	root.execute("ALTER USER u IDENTIFIED WITH caching_sha2_password AS ''")
	connect(t, endpoint, "").execute("SELECT 1")
}

func TestGrantsListDynamicPrivilegesAfterAPartialRevoke(t *testing.T) {
	t.Parallel()
	root := connect(t, clustertest.Start(t, 1).Leader().Endpoint, "")
	root.execute("CREATE USER u", "GRANT ALL ON *.* TO u", "REVOKE FILE ON *.* FROM u")
	require.Contains(t, root.query("SHOW GRANTS FOR u"), "SYSTEM_USER,SYSTEM_VARIABLES_ADMIN")
}
