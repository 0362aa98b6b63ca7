"""A table whose key has invalid dates loads."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    rows = ", ".join(f"('{year}-02-{28 if IS_CONTROL else 31}')" for year in range(1000, 5000))
    source.query("SET sql_mode = 'ALLOW_INVALID_DATES'", "CREATE DATABASE d", "CREATE TABLE d.periods (last_day DATE PRIMARY KEY)",
                 f"INSERT INTO d.periods VALUES {rows}")
    cluster.run("migrate", "start", "--source", source.url, "--max-rate", "200KB")
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr.strip().splitlines()[-1])
    cluster.run("migrate", "verify")


run_scenario(scenario)
