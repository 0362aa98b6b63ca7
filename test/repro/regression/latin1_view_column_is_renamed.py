"""MIG-3: the views and procedures of a latin1 client keep the names and bytes of literals that have an introducer."""
from harness import Cluster, MySQL, Server, expect, run_scenario

QUERY = "SELECT _latin1'é', CONCAT(_latin1'è', 1), _utf8mb4'Ã¼', _latin1 'à' 'b', (SELECT _latin1'ö'), _latin1'ñ' AS named, d.* FROM (SELECT _latin1'ç') d"


def read_result(server: Server, statement: str) -> tuple:
    with server.connect(database="d") as connection, connection.cursor() as cursor:
        cursor.execute(statement)
        return [column[0] for column in cursor.description], cursor.fetchall()


def scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"]), Cluster(1)

    def create_objects(name: str) -> None:
        source.query(f"CREATE VIEW {name} AS {QUERY}", f"CREATE PROCEDURE {name}() BEGIN {QUERY}; END", charset="latin1", database="d")

    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    create_objects("loaded")
    cluster.follow(source)
    create_objects("streamed")
    cluster.run("migrate", "cutover")
    for statement in "TABLE streamed", "CALL streamed", "CALL loaded", "TABLE loaded":
        expected, actual = read_result(source, statement), read_result(cluster.nodes[0], statement)
        expect(actual == expected, f"{statement} returns {actual} instead of {expected}")


run_scenario(scenario)
