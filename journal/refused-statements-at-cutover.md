# Refused statements block the cutover

## Problem

In a trial of 637b8e9, MediaWiki's search and a service with XA broke at the cutover. The rehearsal had listed both statements, and the cutover printed nothing.
A minute after the statements had run, the status still said "0 findings", because the rehearsal's queue was behind.
`migrate check` on MariaDB failed with error 1193, because the session setup ran before the version check.

## Options

| Option | Result |
|---|---|
| Use only the rehearsal's findings | Rejected. They need the proxy, and a leader change or `proxy --enable` discards them. |
| Replicate the findings | Not built. It needs a new stored format, and the source's digest table already outlives a leader. |
| Wait for the rehearsal's queue | Rejected. It works for 0.5 s in every 2.5 s, and steady traffic refills it. |
| Plan the queued samples and the source's recorded statements in the cutover | Chosen. It needs no snapshot and precedes the freeze. |
| One `--exclude` for each statement | Rejected. Exclusions are stored, and one search feature has many digests. |

The digest table also has what administrators and monitoring tools ran, such as the `SET sql_log_bin` of a restored dump. So from that table, `SET` statements
and queries of system tables only warn. So do errors other than 1235 and 1064, which can depend on the session.

The digest table lacks the session's `sql_mode`. If the source also fails in the global mode, the empty mode and then the syntax options of `ANSI` are tried.
An error that the source shares in all three is no finding.

The first version blocked the cutover of `proxy_drops_ignore_space.py`, whose `CAST (id AS CHAR)` works. It tried another mode only after the same error number
on both sides, and a sample lacked the `IGNORE_SPACE` that a login can set. Both were corrected.

## Cost and limits

A cutover plans up to 2,000 recorded statements and 1,024 samples within its timeout. That time has not been measured at those limits.
A script that cuts over after XA transactions needs `--accept-refused-statements`; so did three tests of the fence.
A queued sample that plans, but fails when executed, blocks only once the rehearsal has reached it twice.

## Tests

`TestRecordedStatementsBlockCutover`, `TestSampledStatementsBlockCutover` and `TestReportCountsPendingStatements`.
