"""A MySQL 5.7 generated column that compares strings in the session's collation is refused, or has the source's value.

Trigger: a row IN, NULL as the second operand, or GREATEST of a number and a string. Control: no trailing spaces.
"""

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

EXPRESSIONS = ["(CONCAT(id, ' '), id) IN (('1', 1), ('2', 2))", "CONCAT(id, ' ') IN (NULL, '1')", "FIELD(CONCAT(id, ' '), NULL, '1')",
               "CASE CONCAT(id, ' ') WHEN NULL THEN 2 WHEN '1' THEN 1 END", "GREATEST(id, CONCAT('1', ' '))"]


def check_scenario() -> None:
    source = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX")
    cluster = Cluster(1)
    definitions = ", ".join(f"c{index} VARCHAR(40) AS ({text})" for index, text in enumerate(EXPRESSIONS))
    if IS_CONTROL:
        definitions = definitions.replace("' '", "''")
    source.query("CREATE DATABASE d")
    cluster.follow(source)
    source.query(f"CREATE TABLE d.t (id INT PRIMARY KEY, {definitions}) CHARSET utf8mb4")
    cluster.run("migrate", "wait")
    cutover = cluster.run("migrate", "cutover", "--source-restarts-read-only", check=False)
    if cutover.returncode != 0:
        expect(all(f"d.t.c{index}" in cutover.stderr for index in range(len(EXPRESSIONS))), cutover.stderr)
        return
    actual = cluster.nodes[0].query("INSERT d.t (id) VALUES (1)", "SELECT * FROM d.t")
    cluster.run("migrate", "rollback")
    expected = source.query("SELECT * FROM d.t")
    expect(actual == expected, f"generated values: expected {expected}, actual {actual}")


run_scenario(check_scenario)
