"""CUT-8: a rollback is refused after a restart of the old source if a MEMORY table exceeds its global max_heap_table_size.

Trigger: the table was created under a larger session value, which a restart forgets.
Expected: the rollback succeeds with its rows. Actual: it names the table, until that is replaced or dropped on the cluster.
Control: the source keeps running.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(["max_heap_table_size=16384"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    source.query("SET max_heap_table_size = 1048576", "CREATE TABLE d.cache (id INT PRIMARY KEY, content VARBINARY(1000)) ENGINE = MEMORY",
                 "INSERT INTO d.cache (id) VALUES " + ", ".join(f"({number})" for number in range(200)))
    cluster.run("migrate", "cutover")
    if not IS_CONTROL:
        source.kill()
        source.start()
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr[:200])


run_scenario(scenario)
