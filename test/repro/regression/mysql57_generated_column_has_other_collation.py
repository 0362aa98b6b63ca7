"""A cutover from MySQL 5.7 is refused for exactly the generated columns that compare strings without a column's collation.

The cluster would count trailing spaces in them. If the column is virtual and indexed, the reverse stream would write that value
into the source's index, and the next update of the row would crash the source.
"""

from harness import Cluster, MySQL, expect, run_scenario

REJECTED = ["CONCAT(id, ' ') = '1'", "HEX(id) IN ('a ', 'b')", "CASE CONCAT(id, ' ') WHEN '1' THEN 1 END", "STRCMP(CONCAT(LENGTH(name), ' '), '1')",
            "CONCAT(id, ' ') BETWEEN '0' AND '1'", "(id, (id, HEX(id))) < (1, (1, '1 '))", "LOCATE('a', HEX(id))", "id LIKE '1'",
            "FIND_IN_SET('a', HEX(id))", "LENGTH(NULLIF(HEX(id), 'a '))"]
ACCEPTED = ["name = 'a'", "id = '1'", "CONCAT(name, id) LIKE 'a%'", "document->>'$.a' = 'a'", "day > '2020-01-01'", "CASE id WHEN 1 THEN '1' ELSE '2' END",
            "'a' IN ('b', name)", "'b' BETWEEN 'a' AND name", "(name, id) IN (('a', 1), ('b', 2))", "GREATEST(id, 2)"]


def check_scenario() -> None:
    source = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX")
    cluster = Cluster(1)
    source.query("CREATE DATABASE d",
                 "CREATE TABLE d.t (id INT PRIMARY KEY, is_one INT AS (CONCAT(id, ' ') = _utf8mb4'1' COLLATE utf8mb4_general_ci), KEY (is_one),"
                 " is_cast_one INT AS (CAST(id AS CHAR) = '1 '))")
    cluster.follow(source)
    columns = {f"c{index:02}": text for index, text in enumerate(REJECTED + ACCEPTED)}
    definitions = ", ".join(f"{name} INT AS ({text})" for name, text in columns.items())
    source.query(f"CREATE TABLE d.u (id INT PRIMARY KEY, name VARCHAR(9), document JSON, day DATE, {definitions})")
    cluster.run("migrate", "wait")
    cutover = cluster.run("migrate", "cutover", "--source-restarts-read-only", check=False)
    reported = [text for name, text in columns.items() if f"d.u.{name}" in cutover.stderr]
    expect(cutover.returncode != 0 and reported == REJECTED, f"reported expressions: expected {REJECTED}, actual {reported}: {cutover.stderr}")

    source.query("DROP TABLE d.u")
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    actual = cluster.nodes[0].query("INSERT d.t (id) VALUES (1)", "SELECT is_one * is_cast_one FROM d.t")
    cluster.run("migrate", "rollback")
    actual += source.query("SELECT is_one FROM d.t FORCE INDEX (is_one)")
    expect(actual == [(1,), (1,)], f"is_one on the cluster and in the source's index: expected 1, actual {actual}")


run_scenario(check_scenario)
