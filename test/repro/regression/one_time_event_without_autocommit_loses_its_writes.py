"""With a global autocommit=0, a one-time event writes nothing and is dropped without an error. MySQL 8.0 and 8.4 commit its writes.

The setting is in the source's option file, and the cutover copies it. The same event runs once on the source and once after the cutover.

EVENT-1, EVENT-2: events work as in MySQL 8.4, and a body of one statement takes effect exactly once.
Control: the source has autocommit=1.
"""
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario, wait_until


def count_rows_of_event(server: Server, invoice_id: int) -> int:
    """Runs a one-time event that inserts invoice_id, and returns the number of such rows once the event is dropped."""
    server.query(f"CREATE EVENT d.charge ON SCHEDULE AT NOW() + INTERVAL 1 SECOND DO INSERT INTO d.invoices VALUES ({invoice_id})")
    wait_until(lambda: not server.query("SHOW EVENTS FROM d"), "the completion of the event")
    return server.query(f"SELECT COUNT(*) FROM d.invoices WHERE id = {invoice_id}")[0][0]


def check_scenario() -> None:
    source, cluster = MySQL([f"autocommit={int(IS_CONTROL)}"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.invoices (id INT PRIMARY KEY)")
    if count_rows_of_event(source, 1) != 1:
        raise RuntimeError("the event on MySQL inserted no row")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    row_count = count_rows_of_event(cluster.nodes[0], 2)
    expect(row_count == 1, f"the event inserted 1 row on MySQL, and {row_count} on the cluster")


run_scenario(check_scenario)
