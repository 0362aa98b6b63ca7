"""Tables that need a single snapshot are copied exactly although that outlasts the binlog retention, beside writes, cascades and a leader's crash."""
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, MySQL, expect, query, run_scenario

RETENTION_SECONDS = 12


def write_until(source: MySQL, is_done: threading.Event) -> None:
    with source.connect(database="d") as connection:
        for n in itertools.takewhile(lambda _: not is_done.wait(0.1), itertools.count(1)):
            query(connection, "UPDATE hot SET body = REPEAT(MD5(RAND()), 8000)", f"SET binlog_row_image = {('FULL', 'MINIMAL')[n % 2]}",
                  f"DELETE FROM vendors WHERE id = {n}", f"UPDATE orders SET id = -id WHERE id = {n + 2000}", f"DELETE FROM parts WHERE id = {n + 4000}",
                  "XA START 'x'", f"INSERT INTO parts (id, parent_id) VALUES ({-n}, 9999)", f"INSERT INTO keyless VALUES ({n}, '')",
                  "XA END 'x'", "XA PREPARE 'x'", f"XA {'ROLLBACK' if n % 3 == 0 else 'COMMIT'} 'x'",
                  f"UPDATE keyless SET n = n + 1 WHERE n = {n} LIMIT 1", f"DELETE FROM keyless WHERE n = {n + 1000}")


def scenario() -> None:
    source = MySQL([f"binlog_expire_logs_seconds={RETENTION_SECONDS}", "max_binlog_size=2M"])
    cluster, is_done = Cluster(3, ["--memory=512MiB"]), threading.Event()
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE hot (id INT PRIMARY KEY, body LONGBLOB)", "INSERT INTO hot VALUES (1, '')",
                 "CREATE TABLE vendors (id INT PRIMARY KEY)", "CREATE TABLE keyless (n INT, body BLOB, KEY (n))",
                 "CREATE TABLE orders (id INT PRIMARY KEY, vendor_id INT, FOREIGN KEY (vendor_id) REFERENCES vendors (id) ON DELETE CASCADE)",
                 "CREATE TABLE parts (id INT PRIMARY KEY, parent_id INT, order_id INT, body BLOB, FOREIGN KEY (parent_id) REFERENCES parts (id) ON DELETE CASCADE, "
                 "FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE ON UPDATE CASCADE)", "SET cte_max_recursion_depth = 10000",
                 "INSERT INTO vendors WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 10000) SELECT n FROM s",
                 "INSERT INTO orders SELECT id, id FROM vendors", "INSERT INTO parts SELECT id, NULL, id, RANDOM_BYTES(1000) FROM vendors",
                 "INSERT INTO parts SELECT id + 10000, id, NULL, RANDOM_BYTES(1000) FROM vendors",
                 "INSERT INTO keyless SELECT id, REPEAT(RANDOM_BYTES(1000), 6) FROM vendors")
    cluster.follow(source)
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(write_until, source, is_done)
        try:
            cluster.run("migrate", "throttle", "--max-rate", "5MB")
            cluster.run("migrate", "recopy", "--tables", "d.parts,d.keyless")
            time.sleep(RETENTION_SECONDS + 3)
            cluster.get_leader().kill()
            result = cluster.run("migrate", "wait", check=False)
        finally:
            is_done.set()
    writer.result()
    expect(result.returncode == 0, result.stderr[-400:])
    cluster.run("migrate", "throttle", "--max-rate", "1GB")
    result = cluster.run("migrate", "verify", check=False)
    expect(result.returncode == 0, result.stderr[-400:])
    logs = "".join(node.log_path.read_text() for node in cluster.nodes)
    expect("copied beside the stream" in logs and "must start over" not in logs, "the tables were not copied with a spool")


run_scenario(scenario)
