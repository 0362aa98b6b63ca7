"""CUT-8: a write whose stored quotient the old source would compute differently is refused."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

READ = "SELECT CONCAT(third) FROM d.t"


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, third DECIMAL(30, 18) AS (id / 3) STORED)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    try:
        rows = cluster.get_leader().query(f"SET div_precision_increment = {4 if IS_CONTROL else 12}", "INSERT INTO d.t (id) VALUES (1)", READ)
    except pymysql.NotSupportedError:
        rows = cluster.get_leader().query("INSERT INTO d.t (id) VALUES (1)", READ)
    cluster.run("migrate", "rollback")
    expect(source.query(READ) == rows, f"the cluster stored {rows}, and after the rollback the source has {source.query(READ)}")


run_scenario(scenario)
