"""In a table whose collation is case-sensitive and not of utf8mb4, a migrated virtual column MONTHNAME(day) = 'march' has another value than on the source.

MySQL and 96ea947 compare in the literal's collation. CONV behaves alike.

MIG-3, SQL-1.
Control: the table has the collation latin1_swedish_ci.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"]), Cluster(1)
    source.query("CREATE DATABASE d",
                 "CREATE TABLE d.t (id INT PRIMARY KEY, day DATE, is_march INT AS (MONTHNAME(day) = 'march'), is_ten INT AS (CONV(id, 10, 16) = 'a')) "
                 f"COLLATE {'latin1_swedish_ci' if IS_CONTROL else 'utf8mb3_bin'}",
                 "INSERT INTO d.t (id, day) VALUES (10, '2024-03-05')")
    cluster.follow(source)
    result = cluster.run("migrate", "cutover", check=False)
    expect(result.returncode == 0, f"the cutover failed: {result.stderr[-500:]}")
    expected, actual = (server.query("SELECT is_march, is_ten FROM d.t") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"after the cutover: expected {expected}, actual {actual}")


run_scenario(check_scenario)
