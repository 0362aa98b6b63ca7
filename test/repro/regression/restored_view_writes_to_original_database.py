"""A view in a mysqldump of a node names its own database. In a copy under another name, the view reads and writes the original tables.

MySQL omits that qualifier in SHOW CREATE VIEW. The load stores every migrated view with it, so a view that was created without one is affected.

SQL-1, CLIENT-5 (mysqldump with restore), MIG-3.
Control: the dump is taken from the MySQL source, and is restored on the cluster in the same way.
"""
import os
import subprocess

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, run_scenario


def run_client(program: str, server: Server, *arguments: str, input_bytes: bytes = b"") -> bytes:
    command = [f"{os.environ['MYSQL_PREFIX']}/bin/{program}", "--no-defaults", "-h127.0.0.1", f"-P{server.port}", f"-u{server.user}", f"-p{PASSWORD}"]
    return subprocess.run([*command, *arguments], input=input_bytes, capture_output=True, check=True).stdout


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE shop", "USE shop", "CREATE TABLE orders (id INT PRIMARY KEY, state VARCHAR(10))",
                 "INSERT INTO orders VALUES (1, 'open'), (2, 'open'), (3, 'shipped')",
                 "CREATE VIEW open_orders AS SELECT id, state FROM orders WHERE state = 'open'")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--no-reverse-stream")
    node = cluster.get_leader()
    dump = run_client("mysqldump", source if IS_CONTROL else node, "--set-gtid-purged=OFF", "--single-transaction", "shop")
    cluster.run("migrate", "finish")
    node.query("CREATE DATABASE staging")
    run_client("mysql", node, "staging", input_bytes=dump)
    node.query("DELETE FROM open_orders", database="staging")
    original_ids, copied_ids = ([row[0] for row in node.query(f"SELECT id FROM {database}.orders ORDER BY id")] for database in ("shop", "staging"))
    expect((original_ids, copied_ids) == ([1, 2, 3], [3]),
           f"after DELETE FROM staging.open_orders, shop.orders has {original_ids} (expected [1, 2, 3]) and staging.orders has {copied_ids} (expected [3])")


run_scenario(check_scenario)
