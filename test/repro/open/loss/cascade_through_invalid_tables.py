"""P2, P3, MIG-14: a change that cascades through an invalid table invalidates every table that it may reach.

Trigger: orders -> shipments -> parcels are linked by ON DELETE CASCADE. A session in statement format inserts an
order and a shipment, so those two tables wait for a recopy. Another session then deletes an order in row format.
Control: the inserts are in row format too.
Expected: the parcel of the deleted order is gone, or reads of parcels are refused until it is copied again.
Actual: parcels stays valid and keeps the deleted row. `migrate wait` succeeds, and every node serves a parcel whose shipment
is gone, a state that never existed. Nothing repairs it: a later comparison only refuses the cutover until a manual `migrate recopy`.
Cause (proven): internal/migration/stream/decode.go:142. checkSkippedEvent looks only at direct children, and stops
at one that is invalid. An INSERT in statement format, or refused DDL, invalidates without MayCascade.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query(
        "CREATE DATABASE d", "USE d",
        "CREATE TABLE orders (id INT PRIMARY KEY)",
        "CREATE TABLE shipments (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
        "CREATE TABLE parcels (id INT PRIMARY KEY, shipment_id INT, FOREIGN KEY (shipment_id) REFERENCES shipments (id) ON DELETE CASCADE)",
        "INSERT INTO orders VALUES (1), (2)", "INSERT INTO shipments VALUES (1, 1), (2, 2)", "INSERT INTO parcels VALUES (1, 1), (2, 2)")
    cluster.follow(source)
    with source.connect(database="d") as inserter, source.connect(database="d") as deleter:
        query(inserter, f"SET binlog_format = {'ROW' if IS_CONTROL else 'STATEMENT'}")
        # After the first recopy, the next one waits at least a second, in which the delete arrives.
        query(inserter, "INSERT INTO orders VALUES (3)")
        cluster.run("migrate", "verify")
        query(inserter, "INSERT INTO orders VALUES (4)", "INSERT INTO shipments VALUES (4, 4)")
        query(deleter, "DELETE FROM orders WHERE id = 1")
    executed = source.query("SELECT @@gtid_executed")[0][0]
    wait_until(lambda: cluster.get_status()["migration"]["applied_gtid_set"] == executed, "the stream")
    cluster.run("migrate", "wait")
    read = "SELECT * FROM d.parcels ORDER BY id"
    expected, actual = source.query(read), cluster.get_leader().query(read)
    expect(actual == expected, f"parcels has {actual} in the cluster and {expected} on the source")


run_scenario(scenario)
