"""A long read of the load yields to DDL on a related table and to a flush."""
import threading
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def measure_insert(source: MySQL, cluster: Cluster, statement: str) -> float:
    """Returns the seconds that an insert takes just after statement has started during a load."""
    cluster.run("migrate", "start", "--source", source.url, "--max-rate", "7MB")
    time.sleep(3)
    thread = threading.Thread(target=source.query, args=(statement, "UNLOCK TABLES"))
    thread.start()
    time.sleep(0.3)
    start_time = time.monotonic()
    source.query("INSERT INTO d.orders VALUES ()")
    duration = time.monotonic() - start_time
    thread.join()
    cluster.run("migrate", "abort", "--discard")
    return round(duration, 1)


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY AUTO_INCREMENT)",
                 f"CREATE TABLE audit_log (id INT {'PRIMARY KEY' if IS_CONTROL else ''}, entry TEXT, order_id INT, "
                 "FOREIGN KEY (order_id) REFERENCES orders (id))",
                 "INSERT INTO audit_log VALUES (0, REPEAT('x', 2000), NULL)",
                 *(f"INSERT INTO audit_log SELECT id + {1 << shift}, entry, NULL FROM audit_log" for shift in range(16)))
    durations = {statement: measure_insert(source, cluster, statement) for statement in ("ALTER TABLE d.orders ADD total INT", "FLUSH TABLES WITH READ LOCK")}
    expect(max(durations.values()) < 5, f"seconds that an insert on the source waited: {durations}")


run_scenario(scenario)
