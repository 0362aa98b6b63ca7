"""MIG-9, P2: a load from a dump is exact; tables that the dump lacks are read from the source afterward.

Trigger: orders -> shipments -> parcels are linked by ON DELETE CASCADE, the dump omits shipments (--ignore-table), and the
source deletes an order between the dump and the load. Control: the dump has all tables.
Expected: the parcel of the deleted order is gone, or the dump is refused.
Actual: the cluster keeps it as an orphan, and the cutover succeeds.
Cause (proven): internal/migration/load/dump.go:66 marks parcels complete although its cascading parent has no definition. The stream
then knows no foreign key to orders (internal/migration/stream/cascade.go:18), so it neither cascades nor discards parcels.
"""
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
    if cluster.run("migrate", "start", "--source", source.url, "--dump", path, check=IS_CONTROL).returncode:
        return
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    expected, actual = (server.query("SELECT * FROM d.parcels ORDER BY id") for server in (source, cluster.get_leader()))
    expect(actual == expected, f"after the cutover the cluster has the parcels {actual} and the source {expected}")


run_scenario(scenario)
