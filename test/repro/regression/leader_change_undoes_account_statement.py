"""While the cluster follows MySQL, a new leader undoes acknowledged statements on a copied account that the source has not changed.

P1, SEC-1. Control: the leader stays.
"""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE USER app IDENTIFIED BY 'secret'", "GRANT SELECT ON d.* TO app")
    cluster.follow(source)
    node = cluster.nodes[0]
    node.query("REVOKE SELECT ON d.* FROM app", "ALTER USER app ACCOUNT LOCK")

    def read_access() -> tuple:
        return node.query("SHOW GRANTS FOR app"), node.query("SELECT account_locked FROM mysql.user WHERE user = 'app'")

    expected = read_access()
    if not IS_CONTROL:
        node.kill()
        node.start()
    source.query("SET GLOBAL log_output = 'TABLE', GLOBAL general_log = ON")
    wait_until(lambda: source.query("SELECT 1 FROM mysql.general_log WHERE argument LIKE 'SHOW GRANTS FOR%app%'"), "a comparison of the accounts")
    time.sleep(2)  # A wrong copy would follow within 250 ms.
    expect((actual := read_access()) == expected, f"expected {expected}, actual {actual}")


run_scenario(check_scenario)
