"""MIG-3, SQL-1: stored programs arrive exactly, and give MySQL's answers.

Trigger: the database's default collation was changed after a routine was created, as in a conversion to utf8mb4.
Control: it was changed before.
Expected: MySQL keeps the collation from the routine's creation for parameters and variables that name none
(the column "Database Collation" of SHOW CREATE FUNCTION), so in a session that uses the database, the function still
compares case-sensitively.
Actual: the cluster uses the database's current collation, and returns another result. `verify` and `cutover` succeed.
Cause (proven): internal/migration/source/schema.go:92 does not read that column, and internal/sql/engine/program.go:73 takes
the database's collation at each use, so a streamed or a client's ALTER DATABASE has the same effect.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    statements = ["CREATE FUNCTION d.is_same_token(given VARCHAR(20), known VARCHAR(20)) RETURNS INT DETERMINISTIC RETURN given = known",
                  "ALTER DATABASE d CHARACTER SET utf8mb4"]
    source.query("CREATE DATABASE d COLLATE utf8mb3_bin", "USE d", *(reversed(statements) if IS_CONTROL else statements))
    for command in (["start", "--source", source.url], ["wait"], ["verify"], ["cutover"]):
        if cluster.run("migrate", *command, check=IS_CONTROL).returncode:
            return
    expected, actual = (server.query("SELECT is_same_token('abc', 'ABC')", database="d")[0][0] for server in (source, cluster.get_leader()))
    expect(actual == expected, f"is_same_token('abc', 'ABC') is {actual} in the cluster and {expected} on the source")


run_scenario(scenario)
