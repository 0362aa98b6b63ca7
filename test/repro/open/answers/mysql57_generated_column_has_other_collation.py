"""A generated column from MySQL 5.7 that compares strings without a column's collation ignores trailing spaces, as all its collations do.

The cluster uses utf8mb4_0900_ai_ci. If the column is virtual and indexed, the reverse stream writes that value into the
source's index, and the next update of the row crashes the source. With --control, the expression has COLLATE.
"""

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX")
    cluster = Cluster(1)
    literal = "_utf8mb4'1' COLLATE utf8mb4_general_ci" if IS_CONTROL else "'1'"
    source.query("CREATE DATABASE d", f"CREATE TABLE d.t (id INT PRIMARY KEY, is_one INT AS (CONCAT(id, ' ') = {literal}), KEY (is_one))")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    actual = cluster.nodes[0].query("INSERT d.t (id) VALUES (1)", "SELECT is_one FROM d.t")
    cluster.run("migrate", "rollback")
    actual += source.query("SELECT is_one FROM d.t FORCE INDEX (is_one)")
    expect(actual == [(1,), (1,)], f"is_one on the cluster and in the source's index: expected 1, actual {actual}")


run_scenario(check_scenario)
