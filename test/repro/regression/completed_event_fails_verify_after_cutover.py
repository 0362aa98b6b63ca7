"""An event with ON COMPLETION PRESERVE ends on the cluster. That changes its collation on the old source, and `migrate verify` fails.

--control creates the event under MySQL 8's default collation.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def run_event():
    source = MySQL()
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.runs (id INT PRIMARY KEY)")
    cluster = Cluster(1)
    cluster.follow(source)
    names = f"SET NAMES utf8mb4 COLLATE {'utf8mb4_0900_ai_ci' if IS_CONTROL else 'utf8mb4_general_ci'}"  # The latter is PyMySQL's default.
    source.query(names, "CREATE EVENT shop.once ON SCHEDULE AT '2037-01-01' ON COMPLETION PRESERVE DO INSERT INTO shop.runs VALUES (1)")
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query(names, "ALTER EVENT shop.once ON SCHEDULE AT NOW() + INTERVAL 1 SECOND")
    wait_until(lambda: cluster.nodes[0].query("SELECT 1 FROM information_schema.EVENTS WHERE STATUS = 'DISABLED'"), "the end of the event")
    gtid_set = cluster.nodes[0].query("SELECT @@global.gtid_executed")[0][0]
    source.query(f"DO WAIT_FOR_EXECUTED_GTID_SET('{gtid_set}', 30)")
    collations = [server.query("SELECT COLLATION_CONNECTION FROM information_schema.EVENTS") for server in (cluster.nodes[0], source)]
    verification = cluster.run("migrate", "verify", check=False)
    expect(collations[0] == collations[1] and verification.returncode == 0, f"cluster and source: {collations}; verify: {verification.stderr}")


run_scenario(run_event)
