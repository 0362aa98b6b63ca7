"""Chained transactions stay atomic and keep their isolation level on every node, and through a cutover and a rollback."""

from harness import PASSWORD, Cluster, MySQL, expect, query, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, is_undone INT)",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    connections = [node.connect(user="app", database="d") for node in cluster.nodes]
    for connection in connections:
        query(connection, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN", "SELECT * FROM t", "COMMIT AND CHAIN")
    for command in ("migrate", "cutover"), ("member", "transfer-leader"), ("migrate", "rollback"):
        cluster.run(*command)
        for connection in connections:
            [(before,)] = query(connection, "SELECT COUNT(*) FROM t")
            cluster.nodes[0].query("INSERT INTO d.t VALUES (NULL, 0)", user="app")
            expect(query(connection, "SELECT COUNT(*) FROM t") == [(before + 1,)], f"after {command}, the transaction is not READ COMMITTED")
            rows = query(connection, "INSERT INTO t VALUES (NULL, 1)", "ROLLBACK AND CHAIN", "SELECT id FROM t WHERE is_undone")
            expect(not rows, f"after {command}, ROLLBACK left the rows {rows}")
            query(connection, "COMMIT AND CHAIN")


run_scenario(scenario)
