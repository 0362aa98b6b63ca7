"""An account that the source has revoked without a binlog event keeps its access on the following cluster (K57).

Control: the statements are logged.
"""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)",
                 f"CREATE USER dropped IDENTIFIED BY '{PASSWORD}', edited IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT ON d.* TO dropped, edited")
    cluster.follow(source)

    def can_read(user: str) -> bool:
        try:
            return cluster.nodes[0].query("SELECT 1 FROM d.t", user=user) == []
        except pymysql.OperationalError as error:
            if error.args[0] not in (1045, 1142):
                raise
            return False

    assert can_read("dropped") and can_read("edited")
    source.query(f"SET sql_log_bin = {IS_CONTROL}", "DROP USER dropped", "DELETE FROM mysql.db WHERE user = 'edited'", "FLUSH PRIVILEGES")
    try:
        wait_until(lambda: not can_read("dropped") and not can_read("edited"), "the end of the access")
    except TimeoutError as error:
        raise Violation("an account that the source has revoked still reads the cluster") from error


run_scenario(check_scenario)
