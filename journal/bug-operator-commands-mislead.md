# Commands and messages that misled a new operator

**Found by** a model that [followed the guide](newcomer-trial.md) without reading the code.

| Showed | Fix | Test |
|---|---|---|
| `member add` with a SQL address added a member that is never reachable | It probes the address, and refuses | `TestMemberAddRejectsASQLAddress` |
| `--tls-dir` without `--peer-listen` offered no TLS | The directory is read in both cases | `TestNodeWithoutPeersOffersTheCertificateOfItsTLSDirectory` |
| A data directory of another user was "in use" | The message names the cause | `TestUnopenableLockFileIsNotReportedAsInUse` |
| A new archive location showed the errors of the old one | The status checks the writer's location | `TestNewLocationOmitsTheErrorsOfThePreviousOne` |
| `migrate proxy --enable` gave no warning about host-limited accounts if nodes have names | It resolves the names | `proxy_hosts_test.go` |
| The systemd unit could not write an archive or a slow log | It permits both directories | None |

**Cost.** None.
