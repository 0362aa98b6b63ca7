"""A load is exact if its dump lacks a table through which a later delete cascades."""
import subprocess

from harness import DIRECTORY, IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def make_dump(source: MySQL, *options: str) -> str:
    path = DIRECTORY / "dump.sql"
    subprocess.run([f"{source.prefix}/bin/mysqldump", "--no-defaults", "--host=127.0.0.1", f"--port={source.port}", f"--user={source.user}",
                    f"--password={PASSWORD}", "--single-transaction", "--source-data=2", "--set-gtid-purged=ON", f"--result-file={path}", *options],
                   check=True, capture_output=True)
    return str(path)


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query(
        "CREATE DATABASE d", "USE d",
        "CREATE TABLE orders (id INT PRIMARY KEY)",
        "CREATE TABLE shipments (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
        "CREATE TABLE parcels (id INT PRIMARY KEY, shipment_id INT, FOREIGN KEY (shipment_id) REFERENCES shipments (id) ON DELETE CASCADE)",
        "INSERT INTO orders VALUES (1), (2)", "INSERT INTO shipments VALUES (1, 1), (2, 2)", "INSERT INTO parcels VALUES (1, 1), (2, 2)")
    path = make_dump(source, *([] if IS_CONTROL else ["--ignore-table=d.shipments"]), "--databases", "d")
    source.query("DELETE FROM d.orders WHERE id = 1")
    cluster.run("migrate", "start", "--source", source.url, "--dump", path)
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    expected, actual = (server.query("SELECT * FROM d.parcels ORDER BY id") for server in (source, cluster.get_leader()))
    expect(actual == expected, f"after the cutover the cluster has the parcels {actual} and the source {expected}")


run_scenario(scenario)
