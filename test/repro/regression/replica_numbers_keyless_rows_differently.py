"""A replica numbers the rows of a table without a key in commit order, and its source in insert order, whether that is MySQL or the cluster."""
from harness import PASSWORD, Cluster, MySQL, Server, expect, query, run_scenario, wait_until


def number_rows(source: Server) -> tuple[list[tuple], list[tuple]]:
    """Returns the rows of `source` and of a new replica."""
    replica = MySQL()
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_USER = '{source.user}', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_AUTO_POSITION = 1", "SET GLOBAL replica_parallel_workers = 1", "START REPLICA")
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (n INT)")
    with source.connect(autocommit=False) as first:
        query(first, "INSERT INTO d.t VALUES (1)")
        source.query("INSERT INTO d.t VALUES (2)")
        first.commit()
    statement = "SELECT id, n FROM d.t ORDER BY id"
    source_rows = source.query("ALTER TABLE d.t ADD id INT AUTO_INCREMENT PRIMARY KEY", statement)
    return source_rows, wait_until(lambda: replica.query(statement), "the new column")


def scenario() -> None:
    expected, actual = number_rows(MySQL()), number_rows(Cluster(1).nodes[0])
    expect(expected[0] != expected[1], f"MySQL and its replica both have {expected[0]}")
    expect(actual == expected, f"the rows of the source and its replica: expected {expected}, actual {actual}")


run_scenario(scenario)
