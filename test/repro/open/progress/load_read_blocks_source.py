"""P10 and docs/load.md "Effect on the source": statements wait at most 0.8 s behind a read of the load, and never over 2 s.

Trigger: while the load reads a table without a primary key, the source runs (a) ALTER TABLE ... ADD COLUMN on another table, which
the first references, or (b) a backup's FLUSH TABLES WITH READ LOCK, released at once. No fault is needed, and --max-rate only stands
in for a large table. Control: the table has a primary key, so its reads are short.
Expected: the read yields, and the application waits under 2 s.
Actual: (a) every read and write of the altered table, and (b) every write on the source, waits until the whole table is read:
about 15 s here, and hours for a large one.
Cause (proven): internal/migration/source/processlist.go:89. A read yields only if a waiting statement contains its table's name.
DDL also locks the tables related by foreign keys, and the flush names no table.
"""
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
