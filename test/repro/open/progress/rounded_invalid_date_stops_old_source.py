"""CUT-8, BINLOG-1: the old source computes the cluster's generated values, so a rollback stays possible.

Trigger: under ALLOW_INVALID_DATES, an indexed VIRTUAL DATETIME rounds '2020-02-31 23:59:59.7' in a table without a key, and the row is deleted.
Expected: MySQL's value, or a refusal of the row.
Actual: the cluster stores 2020-03-03 and the source a zero date. The delete stops the source with 1032, and the rollback is refused.
Control: a valid date.
Cause (inferred): the cluster's rounding normalizes the invalid date, where MySQL's fails.
b1864a5: has it too.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (moment DATETIME(3), rounded DATETIME AS (moment) VIRTUAL, KEY (rounded))")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query("SET sql_mode = 'ALLOW_INVALID_DATES'",
                           f"INSERT INTO d.t (moment) VALUES ('2020-02-{28 if IS_CONTROL else 31} 23:59:59.7')", "DELETE FROM d.t")
    result = cluster.run("migrate", "rollback", "--timeout=6s", check=False)
    expect(result.returncode == 0, f"the rollback failed: {result.stderr.strip()[-400:]}")


run_scenario(scenario)
