# A newcomer's trial of the guide

This describes a branch after `96ea947` that CI refused. Its bug fixes are on main, in the form that the `bug-*.md` files describe. Its speed work and its rewritten manual are not.

The question was whether someone who has not read the code can run the product from the manual. A model did the trial, not a person.
It read only the README, `docs/guide`, the reference pages that they link, `deploy/` and `--help`. It used release `96ea947`.

## Setup

Each host was a network namespace on one machine, with its own name, address and directories. The runbook's ports and paths therefore applied as written.
Five `transload node` processes ran as the user `transload`, with TLS. The machine had no running systemd, so a shell started the unit's command.
The unit itself was only read, and checked with `systemd-analyze verify`.

The source was MySQL 8.4.2 with default settings, and the runbook's `migrator` account. It had 200,000 rows, a trigger, a function, a view, an event,
a table without a key and a FULLTEXT index. sysbench ran `oltp_read_write` at 40 transactions a second. The S3 server was SeaweedFS.

## Results

| Task | Result |
|---|---|
| Quickstart; install, load and verify on five nodes | Worked |
| Proxy, cutover, rollback, second cutover, finish | Freezes of 54 and 48 ms. sysbench stayed connected. |
| Replace a node with a lost disk; add and remove a node; rolling restart | The replaced node voted within 3 s, and `member check` agreed. |
| Single and incremental backup, and a restore | Worked |
| Encrypted archive on S3; restore drill | The dropped table came back with its rows. |
| Destroy every node, and restore to a time before a `DELETE` | The expected rows. The cluster served 45 s after its start. |
| Standby of one node, switchover, loss of the primary, promotion | Worked after stumbles 6, 7 and 14 |
| Five nodes killed for 42 s, one of them dead; then a lost quorum | `proceed-without` and `recover` worked. |
| Lock waits and slow statements | The queries worked as written. |

The full disk, corruption and overload sections were not tried.

## Stumbles

Most come from three things in the runbook's installation: host names, an unprivileged user and the systemd unit.

| | What happened | Fix |
|---|---|---|
| 1 | `proxy --enable` did not warn about an account that is limited to its client's address. The check skipped nodes with host names. | It resolves them. |
| 2 | That account's login got `Plugin 'mysql_native_password' is not loaded` on one node of three. MySQL gives unknown accounts a random plugin. | Error 1045, with the cause |
| 3 | `member add db6:4000` accepted a SQL address, and added a member that is never reachable. | It is rejected if a node answers there, on a port that some member uses for SQL. |
| 4 | After a restore as root, the node said that its directory was `in use by another process`. | The error names the owner and `chown`. |
| 5 | `archive enable` with a new location printed the errors of the old one. | The status omits them. |
| 6 | A rejected login to the source named no remedy. `$TRANSLOAD_SOURCE_PASSWORD` from the runbook had overridden the standby's password. | The error lists where the password comes from. The standby page unsets the variable. |
| 7 | `the cluster has no leader` blamed stopped nodes, although all were running. | It points to `transload status`. |
| 8 | Without `--peer-listen`, a node ignored `--tls-dir` and offered a self-signed certificate. This was found later, in a check of the reference. | It offers that directory's certificate. |
| 9 | The systemd unit allowed no archive directory or slow query log, and hid `~/.aws`. | It has an environment file and those directories. |
| 10 | The remedy for `gtid_mode=OFF` omitted the wait for anonymous transactions. `restore` into a used directory named no remedy. | Both messages |
| 11 | The runbook said to finish once the archive's lag is seconds. Just after the cutover the lag was 4 s, but no later write was restorable. | `Restores to` must be later than the cutover. |
| 12 | The runbook's last step had to precede the two before it. | The steps are in order. |
| 13 | The documented key file belonged to root, so the node did not start. `ca.crt` has mode 600, which MySQL's user cannot read. | The guide has `chown` and `chmod`. |
| 14 | The standby page omitted certificates, the password, and `--trust-disk` for one node. Its URL checked a load balancer's name, which no certificate has. | The page has those steps. |
| 15 | The restored cluster waited 45 s for `any earlier copy's witness`, which the guide did not mention. | The command and the guide say so. |
| 16 | `not connected to the source` appears for a moment after a load or rollback. `Unchecked tables` stays briefly after `verify`. | The guide explains both. |

These remain:

- After a power loss, the status table shows running nodes as `unreachable`. The text above it is right, and the guide says to rely on that.
- The same status offers `--trust-disk` before the safer `proceed-without`.
- `restore` prints `leader changed` log records among its results.

## Input files

No file was misread.

| File | Accepted | Rejected |
|---|---|---|
| Configuration | CRLF, mixed line ends, trailing spaces, non-Latin comments and paths | CR alone, a no-break space, a Markdown fence. The error names the line. |
| Password | CRLF, CR, no final newline, trailing blank lines | Trailing spaces, which the error names; an empty file |
| Encryption key | Nine variants of line ends, spaces and paths | An empty file |
| CA certificate | | A byte order mark: `has no PEM certificate` |
| Dump | gzip, CRLF, a byte order mark, `--skip-comments`, no `--databases`. Each verified as equal. | UTF-16, which the error names; bzip2 and a captured warning, whose first line it quotes |

## The rewrite

The guide mixed procedures with tables of special cases. The tables moved to five reference pages, and the procedures got the output of this trial.
The guide went from 13,050 words to about 10,800. The manual as a whole did not shrink, because no limit was dropped and the missing steps were added.
