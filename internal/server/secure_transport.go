package server

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/sessionvar"
)

// checkSecureTransport enforces require_secure_transport. As in MySQL, it applies to logins, not to open sessions.
func (c *connection) checkSecureTransport() error {
	value := c.server.config.Pipeline.Machine().State().Record(sessionvar.RecordPrefix + "require_secure_transport")
	if c.tls != nil || slices.Contains([]string{"", "0", "off", "false"}, strings.ToLower(string(value))) {
		return nil
	}
	return sqlerror.New(sqlerror.SecureTransportRequired, "Connections using insecure transport are prohibited while --require_secure_transport=ON.")
}
