"""The load replaces the cluster's views and programs with the source's of the same name."""

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    node = cluster.nodes[0]
    for server, rate in (node, 16), (source, 19):
        server.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY, tax INT)",
                     f"CREATE PROCEDURE d.add_order(order_id INT) INSERT INTO d.orders VALUES (order_id, {rate})",
                     f"CREATE VIEW d.taxed_orders AS SELECT id FROM d.orders WHERE tax = {rate}", "CALL d.add_order(1)")
    node.query("DROP DATABASE d" if IS_CONTROL else "DROP TABLE d.orders")
    for command in ["start", "--source", source.url], ["wait"], ["verify"], ["cutover"]:
        if cluster.run("migrate", *command, check=IS_CONTROL).returncode:
            return
    rows = node.query("CALL d.add_order(2)", "SELECT * FROM d.orders ORDER BY id")
    view_rows = node.query("SELECT * FROM d.taxed_orders ORDER BY id")
    expect(rows == [(1, 19), (2, 19)] and view_rows == [(1,), (2,)], f"orders are {rows} and the view has {view_rows}; expected tax 19 and both ids")


run_scenario(scenario)
