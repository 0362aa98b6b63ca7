"""`start` refuses definitions that exceed a log entry."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    comment = "" if IS_CONTROL else "x" * 1000
    columns = ", ".join(f"c{number} TINYINT COMMENT '{comment}'" for number in range(1000))
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.t{number} (id INT PRIMARY KEY, {columns})" for number in range(70)))
    if cluster.run("migrate", "start", "--source", source.url, check=IS_CONTROL).returncode:
        return
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr.strip().splitlines()[-1])


run_scenario(scenario)
