# TestInProcess once lost its MySQL

Found by a developer, in one of three runs. Only the end of the output was kept: the server refused connections.

**Likely cause.** One subtest kills and restarts the shared server. mysqld aborts if another process has got the ID in its old `mysqld.sock.lock`, which a busy host with 32,768 IDs can cause, and every later subtest then gets that error. Writing a live ID into the file reproduces the abort. The failed run cannot confirm it.

**Fix.** Commit 958ab32 removes that file before a restart. A failed test now also logs the exit status and error log of a server that has exited.
