"""MIG-18, P2: `migrate verify` exits non-zero exactly if a value differs.

Trigger: while the cluster follows, the source runs CREATE TABLE ... SELECT of an ENUM column whose label has a character
beyond U+FFFF. MySQL logs that label with '?'. The preflight, which refuses such labels, has already run. Control: a label within U+FFFF.
Expected: the cluster returns the source's value, or the table is blocked, or `verify` fails.
Actual: the cluster returns '?' in its place, and `verify` and `cutover` succeed.
Cause (proven): internal/migration/verify/definition.go:90 masks such characters on both sides, and
internal/migration/scan/digest.go compares only the index of a label. internal/mysql/binlog/reader.go:317 trusts the generated text.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

LABEL = "\u2708" if IS_CONTROL else "\U0001F69A"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    source.query("CREATE DATABASE d CHARACTER SET utf8mb4")
    cluster.follow(source)
    source.query(f"CREATE TABLE d.shipments (id INT PRIMARY KEY, mode ENUM('{LABEL}', 'other'))", f"INSERT INTO d.shipments VALUES (1, '{LABEL}')",
                 "CREATE TABLE d.archive SELECT * FROM d.shipments")
    if any(cluster.run("migrate", command, check=IS_CONTROL).returncode for command in ("verify", "cutover")):
        return
    expected, actual = (server.query("SELECT mode FROM d.archive") for server in (source, cluster.get_leader()))
    expect(actual == expected, f"after a successful verify and cutover, the cluster has {actual!a} and the source {expected!a}")


run_scenario(scenario)
