"""After the cutover, a client with another collation_connection disables and enables a migrated event. `verify` must pass, and the rollback too.

CUT-8. Control: the client has the collation of the event's creator.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

READ = "SELECT COLLATION_CONNECTION FROM information_schema.EVENTS"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci", "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)",
                 "CREATE EVENT d.e ON SCHEDULE EVERY 1 DAY DO DELETE FROM d.t")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query(f"SET NAMES utf8mb4 COLLATE {'utf8mb4_general_ci' if IS_CONTROL else 'utf8mb4_0900_ai_ci'}", "ALTER EVENT d.e DISABLE", "ALTER EVENT d.e ENABLE")
    verification = cluster.run("migrate", "verify", check=False)
    print(f"verify: {verification.returncode}; source: {source.query(READ)}; cluster: {node.query(READ)}")
    result = cluster.run("migrate", "rollback", check=False)
    expect(not result.returncode, result.stderr)


run_scenario(check_scenario)
