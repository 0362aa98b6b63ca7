# What an application sees without a quorum

## Problem

Zabbix exits on error 1290 for a login, `BEGIN` or a read. MySQL sends that error only for a write, so applications do not expect it elsewhere. [Two earlier attempts](commit-outcomes.md#logins-without-a-quorum) changed only the login, for every account, and were reverted.

## Options

| Option | Verdict |
|---|---|
| Another error number | Each application has its own list of temporary errors. Only a lost connection is on all of them. |
| Close every connection | The command line needs its login, and an operator needs the cause. A write would lose its known outcome. |
| Wait for the quorum without a timeout | The clients of an isolated node would never move to another one. |
| Close an application's connection, unless the request is a write | Chosen. |

An application is any account but `root` that lacks `SUPER` and `CONNECTION_ADMIN`, as for MySQL's `offline_mode`. A write keeps error 1290, which says that it was not applied. A statement within a transaction already gets 1213.

## Cost

An application's log no longer names the cause. One that runs as an administrator behaves as before. So do a login without a database, which needs no quorum, and a proxied statement that waits for a cutover.

## Tests

`TestWithoutAQuorumAnApplicationSeesAServerThatIsDown`. In one run, Zabbix 6.0.14 survived a loss of the quorum of 25 s, and was active again afterward.
