"""`verify` fails for a streamed view with USING whose operands are swapped without a binlog event."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (a INT PRIMARY KEY, b INT)")
    cluster.follow(source)
    source.query("CREATE VIEW d.v AS SELECT a - t.b AS n FROM d.t JOIN d.t u USING (a)")
    if not IS_CONTROL:
        source.query("SET sql_log_bin = 0", "ALTER VIEW d.v AS SELECT t.b - a AS n FROM d.t JOIN d.t u USING (a)")
    result = cluster.run("migrate", "verify", check=False)
    expect((result.returncode == 0) == IS_CONTROL, f"exit code {result.returncode}: {result.stdout}")


run_scenario(scenario)
