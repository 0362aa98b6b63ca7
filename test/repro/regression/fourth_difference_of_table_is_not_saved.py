"""K16: `verify` finds a value that only the old source has, in a table that has three saved copies. An UPDATE of another column overwrites it.

Control: the table has two saved copies.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, amount INT, note TEXT)", "INSERT INTO d.t (id) VALUES (1), (2), (3), (4)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    for row_id in range(1, 4 if IS_CONTROL else 5):
        source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "ALTER SCHEMA d READ ONLY = 0", f"UPDATE d.t SET note = 'new' WHERE id = {row_id}",
                     "SET GLOBAL super_read_only = ON")
        assert cluster.run("migrate", "verify", check=False).returncode, "verify has found no difference"
        cluster.nodes[0].query(f"UPDATE d.t SET amount = 1 WHERE id = {row_id}")
        wait_until(lambda: source.query(f"SELECT 1 FROM d.t WHERE id = {row_id} AND amount = 1"), "the reverse stream")
    cluster.run("migrate", "verify")
    cluster.run("migrate", "rollback")
    names = [f"mysql.{name}" for name, in source.query("SHOW TABLES FROM mysql LIKE 'transload_saved_%'")]
    expect(any(source.query(f"SELECT 1 FROM {name} WHERE id = {row_id} AND note = 'new'") for name in names), f"none of {names} has the note of row {row_id}")


run_scenario(check_scenario)
