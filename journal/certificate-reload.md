# Reloading certificates

A node read its certificates once. Replacing the authority took three rolling restarts, and nothing warned of an expiry.

| Trigger | Result |
|---|---|
| `SIGHUP`, or `ALTER INSTANCE RELOAD TLS` | Not built. Each needs a step on every node that a renewal can omit. |
| File system notifications | Not built. They need extra handling for renamed files and replaced symbolic links. |
| Reading the files every 2 s | Chosen. It reads at most five small files, and compares their content, not their times. |

Polling can see a partial replacement. So new content is used only if the key matches, the certificate is valid now, and the node's own `ca.crt`
verifies it for both client and server use. A starting node skips the last two checks, as before: it has nothing else to use, and its clock may be unset.

Go's `tls.Config` has callbacks for certificates but none for a client's `RootCAs`. The transport therefore takes a whole configuration for each connection.

Open connections stay, because closing those between peers could cause an election. A removed authority thus keeps its open connections.

`TestAuthorityIsReplacedWithoutARestart` replaces the authority of three nodes, and then restarts one that knows only the new authority.
`TestSQLCertificateIsReloaded` covers a certificate without its key, and the metrics.
