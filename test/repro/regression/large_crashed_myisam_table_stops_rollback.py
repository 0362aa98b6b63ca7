"""A crashed MyISAM table over 64 MiB is repaired when it stops the old source, so that the rollback succeeds.

Trigger: the old source is killed with unwritten keys. Control: the table is small.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

TABLE_MIB = 1 if IS_CONTROL else 65


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, padding LONGBLOB) ENGINE = MyISAM DELAY_KEY_WRITE = 1")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query(*(f"INSERT INTO d.t VALUES ({-index}, REPEAT('x', 1 << 20))" for index in range(TABLE_MIB)), "INSERT INTO d.t (id) VALUES (1), (2)")
    wait_until(lambda: source.query("SELECT id FROM d.t WHERE id = 2"), "the rows")
    source.kill()
    cluster.nodes[0].query("INSERT INTO d.t (id) VALUES (3)")
    source.start()
    result = cluster.run("migrate", "rollback", "--timeout", "2m", check=False, timeout=180)
    expect(result.returncode == 0, result.stderr[:300])
    row_count = source.query("SELECT COUNT(*) FROM d.t")[0][0]
    expect(row_count == TABLE_MIB + 3, f"the source has {row_count} rows, expected {TABLE_MIB + 3}")


run_scenario(scenario)
