"""K16: After a cutover, a row of the old source gets an unlogged change. Before any comparison has found it, an UPDATE of another
column overwrites the value that only the old source has.

Control: the UPDATE changes another row.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, amount INT, note TEXT)", "CREATE TABLE d.marker (id INT PRIMARY KEY)",
                 "INSERT INTO d.t VALUES (1, 0, 'old'), (2, 0, 'old')")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "ALTER SCHEMA d READ ONLY = 0", "UPDATE d.t SET note = 'new' WHERE id = 1",
                 "SET GLOBAL super_read_only = ON")
    cluster.nodes[0].query(f"UPDATE d.t SET amount = 1 WHERE id = {2 if IS_CONTROL else 1}", "INSERT INTO d.marker VALUES (1)")
    wait_until(lambda: source.query("SELECT * FROM d.marker"), "the reverse stream")
    [(note,)] = source.query("SELECT note FROM d.t WHERE id = 1")
    expect(note == "new", f"note on the old source: expected 'new', actual {note!r}")


run_scenario(check_scenario)
