"""K57: The source drops an account without a binlog event, and is lost before the next comparison of accounts. The account remains after `promote`.

Control: the statement is logged.
"""
# Depends on timing.
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.marker (id INT PRIMARY KEY)", "CREATE USER former")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    source.query(f"SET sql_log_bin = {IS_CONTROL}", "DROP USER former", "SET sql_log_bin = 1", "INSERT INTO d.marker VALUES (1)")
    wait_until(lambda: node.query("TABLE d.marker"), "the stream")
    source.kill()
    cluster.run("migrate", "promote", "--external-fence", "--accept-data-loss")
    expect(not node.query("SELECT 1 FROM mysql.user WHERE user = 'former'"), "the cluster has the dropped account")


run_scenario(check_scenario)
