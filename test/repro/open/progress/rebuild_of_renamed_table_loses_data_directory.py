"""A renamed table that a rollback rebuilds on the old source loses its DATA DIRECTORY.

Control: the table keeps its name.
"""
from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    (volume := DIRECTORY / "volume").mkdir()
    source, cluster = MySQL([f"innodb_directories={volume}"]), Cluster(1)
    source.query("CREATE DATABASE d", f"CREATE TABLE d.t (id INT PRIMARY KEY, s VARCHAR(5), UNIQUE KEY k ((LOWER(s)))) DATA DIRECTORY = '{volume}'",
                 "INSERT INTO d.t VALUES (0, 'a')")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    # As in widened_column_overflows_functional_key_on_old_source.py, the source rejects the second row.
    cluster.nodes[0].query("ALTER TABLE d.t MODIFY s VARCHAR(50)", "INSERT INTO d.t VALUES (1, 'abcdefg')", "INSERT INTO d.t VALUES (2, 'abcdefh')",
                           "DO 0" if IS_CONTROL else "RENAME TABLE d.t TO d.renamed")
    wait_until(lambda: source.query("SELECT 1 FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER <> 0"), "the rejection")
    cluster.run("migrate", "rollback", "--timeout", "60s")
    [(_, definition)] = source.query(f"SHOW CREATE TABLE d.{'t' if IS_CONTROL else 'renamed'}")
    expect("DATA DIRECTORY" in definition, f"the rebuilt table has no DATA DIRECTORY: {definition.splitlines()[-1]}")


run_scenario(check_scenario)
