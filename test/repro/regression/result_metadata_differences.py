"""Original names, binary results and a DATETIME parameter for a string column are as in MySQL."""
import struct

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

COM_STMT_PREPARE, COM_STMT_EXECUTE, TYPE_DATETIME = 0x16, 0x17, 12
QUERIES = ["SELECT id AS order_id FROM orders"] if IS_CONTROL else [
    "SELECT * FROM shipped", "SELECT order_id FROM (SELECT id AS order_id FROM orders) AS derived"]


def list_original_names(connection: pymysql.Connection, statement: str) -> list[tuple]:
    query(connection, statement)
    return [(field.org_table, field.org_name) for field in connection._result.fields]


def store_datetime(connection: pymysql.Connection) -> list[tuple]:
    connection._execute_command(COM_STMT_PREPARE, "INSERT INTO orders VALUES (2, ?)")
    statement_id = [connection._read_packet() for _ in range(3)][0].get_all_data()[1:5]
    value = struct.pack("<BHBBBBBI", 11, 2024, 1, 2, 3, 4, 5, 0 if IS_CONTROL else 123000)
    connection._execute_command(COM_STMT_EXECUTE, statement_id + struct.pack("<BIBBH", 0, 1, 0, 1, TYPE_DATETIME) + value)
    connection._read_ok_packet()
    return query(connection, "SELECT note FROM orders WHERE id = 2")


def list_outcomes(server: Server) -> list:
    server.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, note VARCHAR(20) CHARSET latin1)",
                 "INSERT INTO orders VALUES (1, 'é')", "CREATE TABLE shipments (id INT PRIMARY KEY)",
                 "CREATE VIEW shipped AS SELECT orders.id AS order_id, shipments.id AS shipment_id FROM orders JOIN shipments")
    outcomes = [list_original_names(server.connect(database="d"), statement) for statement in QUERIES]
    set_results = f"SET character_set_results = {'utf8mb4' if IS_CONTROL else 'binary'}"
    for run_case in lambda connection: query(connection, set_results, "SELECT note FROM orders"), store_datetime:
        try:
            outcomes.append(run_case(server.connect(database="d")))
        except (pymysql.MySQLError, UnicodeDecodeError) as error:
            outcomes.append(repr(error))
    return outcomes


def scenario() -> None:
    pairs = zip(list_outcomes(MySQL(["character_set_server=utf8mb4"])), list_outcomes(Cluster(1).get_leader()))
    problems = [f"{actual} instead of {expected}" for expected, actual in pairs if actual != expected]
    expect(not problems, "\n".join(problems))


run_scenario(scenario)
