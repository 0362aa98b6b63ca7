"""SET insert_id = DEFAULT, and a procedure that ends a READ ONLY transaction, act on a follower as on the leader."""
import pymysql

from harness import IS_CONTROL, Cluster, Server, expect, run_scenario

SEQUENCES = [
    ["SET insert_id = DEFAULT", "INSERT INTO t VALUES ()"],
    ["START TRANSACTION READ ONLY", "SELECT * FROM t", "CALL insert_row()"],
    ["START TRANSACTION READ ONLY", "SELECT * FROM t", "CALL leave_open()", "COMMIT", "SELECT COUNT(*) FROM t WHERE id = LAST_INSERT_ID()"],
]


def execute(node: Server, statements: list[str]) -> object:
    try:
        return node.query(*statements, database="d")
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    cluster = Cluster()
    leader = cluster.get_leader()
    other, differences = leader if IS_CONTROL else cluster.get_followers()[0], []
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY)",
                 "CREATE PROCEDURE d.insert_row() BEGIN START TRANSACTION READ WRITE; INSERT INTO t VALUES (); COMMIT; END",
                 "CREATE PROCEDURE d.leave_open() BEGIN DECLARE n INT DEFAULT 0; START TRANSACTION READ WRITE; INSERT INTO t VALUES (n); END",
                 "CREATE PROCEDURE d.read_first() BEGIN DO (SELECT COUNT(*) FROM t); CALL insert_row(); END")
    outcome = execute(cluster.get_followers()[0], ["START TRANSACTION READ ONLY", "SELECT * FROM t", "CALL read_first()"])
    expect(outcome == 1235, f"a procedure that needs the snapshot and then the leader gave {outcome} instead of error 1235")
    for statements in SEQUENCES:
        expected, actual = execute(leader, statements), execute(other, statements)
        if actual != expected:
            differences.append(f"\n{statements}: leader {expected}, follower {actual}")
    expect(not differences, "".join(differences))


run_scenario(scenario)
