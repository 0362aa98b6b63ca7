"""The relay log keeps transactions that a restored source has lost. After the stream has applied a new transaction with a reused GTID,
the loss of the source makes the cluster apply the rest of the lost history on top of it.

Control: the lost transactions are never written.
"""
import shutil
import signal

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def run_restore():
    source, backup_directory = MySQL(), DIRECTORY / "backup"
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY, history TEXT)")
    source.kill(signal.SIGTERM)
    shutil.copytree(source.data_directory, backup_directory)
    source.start()
    cluster = Cluster(1, flags=["--log-level=debug"])
    cluster.follow(source)
    cluster.run("migrate", "verify")
    node = cluster.nodes[0]
    holder = node.connect()
    query(holder, "LOCK TABLES shop.orders READ")  # The stream waits, and writes the relay log.
    if not IS_CONTROL:
        source.query(*(f"INSERT INTO shop.orders VALUES ({order_id}, 'lost')" for order_id in (1, 2, 3)))
        [(executed,)] = source.query("SELECT @@gtid_executed")
        wait_until(lambda: any("replicated received" in line and executed in line for line in node.log_path.read_text().splitlines()), "the relay log")
    node.kill()
    source.kill()
    shutil.rmtree(source.data_directory)
    shutil.copytree(backup_directory, source.data_directory)
    source.start()
    cluster.start()
    source.query("INSERT INTO shop.orders VALUES (10, 'restored')")
    wait_until(lambda: node.query("TABLE shop.orders") == [(10, "restored")], "the new row")
    cluster.run("migrate", "verify")
    source.kill()
    cluster.run("migrate", "promote", "--external-fence", "--accept-data-loss", "--accept-differences")  # It waits for the relay log.
    rows = node.query("TABLE shop.orders")
    expect(rows == [(10, "restored")], f"expected only the restored row, actual {rows}")


run_scenario(run_restore)
