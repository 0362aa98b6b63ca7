"""MIG-3, MIG-18: views arrive exactly, and verify reports a definition that differs.

Trigger: while the cluster follows, a latin1 client creates a view with a non-ASCII literal that has an introducer and no alias.
Expected: the column has the source's name.
Actual: it is named _latin1 X'E9', so a query by name gets 1054. Verify passes. Result columns of procedures are renamed too.
Control: the literal has no introducer.
Cause: ConvertIntroducedLiterals rewrites the text from which the column's name is derived.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    source.query(f"CREATE VIEW d.v AS SELECT {'' if IS_CONTROL else '_latin1'}'é'", charset="latin1")
    expected, actual = (wait_until(lambda: server.query("SHOW COLUMNS FROM d.v"), "the view")[0][0] for server in (source, cluster.nodes[0]))
    exit_code = cluster.run("migrate", "verify", check=False).returncode
    expect(actual == expected, f"the column is named {actual!r} instead of {expected!r}; verify exits with {exit_code}")


run_scenario(scenario)
