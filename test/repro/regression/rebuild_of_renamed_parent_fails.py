"""A rollback must rebuild the children of a stale table that was renamed, or whose referenced column was."""
from harness import Cluster, MySQL, expect, run_scenario, wait_until

RENAMES = {"a": ("ALTER TABLE parent RENAME COLUMN id TO parent_id", "parent"), "b": ("RENAME TABLE parent TO renamed", "renamed")}


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    for database in RENAMES:
        source.query(f"CREATE DATABASE {database}", f"USE {database}", "CREATE TABLE parent (id INT PRIMARY KEY, s VARCHAR(5), UNIQUE KEY k ((LOWER(s))))",
                     "CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id))", "INSERT INTO parent VALUES (0, 'z')", "INSERT INTO child VALUES (0)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    # As in widened_column_overflows_functional_key_on_old_source.py, the source rejects the second row.
    for database, (rename, _) in RENAMES.items():
        node.query("ALTER TABLE parent MODIFY s VARCHAR(50)", "INSERT INTO parent VALUES (1, 'abcdefg')", "INSERT INTO parent VALUES (2, 'abcdefh')", rename,
                   "INSERT INTO child VALUES (2)", database=database)
    wait_until(lambda: source.query("SELECT 1 FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER <> 0"), "the rejection")
    result = cluster.run("migrate", "rollback", "--timeout", "60s", check=False)
    expect(result.returncode == 0, result.stderr)
    for database, (_, parent) in RENAMES.items():
        for read in f"SELECT * FROM {database}.{parent} ORDER BY 1", f"SELECT * FROM {database}.child ORDER BY 1":
            expect(source.query(read) == node.query(read), f"{read}: expected {node.query(read)}, actual {source.query(read)}")


run_scenario(check_scenario)
