"""On MySQL 8.0.21, a new index does not end the snapshot of a load."""
import subprocess
import sys
import threading
import time

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def rebuild_index(source: Server) -> None:
    time.sleep(3)
    source.query("CREATE INDEX by_status ON d.parts (status)")
    while "--once" not in sys.argv:
        time.sleep(2)
        source.query("DELETE FROM d.parts LIMIT 1", "DROP INDEX by_status ON d.parts", "CREATE INDEX by_status ON d.parts (status)")


def scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL_PREFIX" if IS_CONTROL else "MYSQL80_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.parts (id INT PRIMARY KEY, parent_id INT, status TINYINT NOT NULL, body BLOB, "
                 "FOREIGN KEY (parent_id) REFERENCES d.parts (id) ON DELETE CASCADE)", "SET cte_max_recursion_depth = 10000",
                 "INSERT INTO d.parts WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 10000) "
                 "SELECT n, NULL, n % 5, RANDOM_BYTES(1000) FROM s")
    cluster.run("migrate", "start", "--source", source.url, "--max-rate", "1MB")
    threading.Thread(target=rebuild_index, args=(source,), daemon=True).start()
    has_ended = True
    try:
        cluster.run("migrate", "wait", timeout=60)
    except subprocess.TimeoutExpired:
        has_ended = False
    restarts = [line for line in cluster.nodes[0].log_path.read_text().splitlines() if "ERROR 1412" in line]
    expect(has_ended, f"a load of 10 s has not ended after 60 s: {cluster.get_status()['migration'].get('load')}; {restarts[-1:]}")
    expect(not restarts, f"CREATE INDEX ended the snapshot: {restarts[:1]}")


run_scenario(scenario)
