"""A leader change ends a procedure with error 1213, runs none of its handlers, and keeps the session variables that it had set.

The procedure disables autocommit and foreign_key_checks, and restores them at its end and in its handler. The client retries after 1213,
as the documents advise, and the retry succeeds. Each later write of that connection is acknowledged and never committed.

TXN-6: 1213 means that nothing was applied. P1. SQL-3: a follower whose link closes first does restore the session.
Control: no leader change. An SQL error at the same point runs the handler, as every error but KILL does in MySQL.
"""
import threading

import pymysql
from harness import IS_CONTROL, Cluster, expect, query, run_scenario, wait_until

PROCEDURE = """CREATE PROCEDURE import_batch(delay_seconds INT, must_fail BOOL)
BEGIN
  DECLARE saved_autocommit INT DEFAULT @@autocommit;
  DECLARE saved_checks INT DEFAULT @@foreign_key_checks;
  DECLARE EXIT HANDLER FOR SQLEXCEPTION
  BEGIN
    ROLLBACK;
    SET autocommit = saved_autocommit, foreign_key_checks = saved_checks;
    RESIGNAL;
  END;
  SET autocommit = 0, foreign_key_checks = 0;
  INSERT INTO batches VALUES (1);
  DO SLEEP(delay_seconds);
  INSERT INTO batches VALUES (IF(must_fail, 1, 2));
  COMMIT;
  SET autocommit = saved_autocommit, foreign_key_checks = saved_checks;
END"""


def check_scenario() -> None:
    cluster = Cluster(3)
    leader = cluster.get_leader()
    leader.query("CREATE DATABASE d", "USE d", "CREATE TABLE batches (id INT PRIMARY KEY)", "CREATE TABLE payments (id INT PRIMARY KEY)", PROCEDURE)
    connection = leader.connect(database="d", autocommit=True)
    transfer = threading.Timer(0.5, lambda: IS_CONTROL or cluster.run("member", "transfer-leader"))
    transfer.start()
    try:
        query(connection, f"CALL import_batch(4, {IS_CONTROL})")
    except pymysql.MySQLError as error:
        print("the first CALL got", error.args[0])
        if error.args[0] not in (1213, 1062):
            return  # A closed connection or an unknown outcome keeps the promise.
        query(connection, "CALL import_batch(0, FALSE)")
    transfer.join()
    query(connection, "INSERT INTO payments VALUES (1)")
    settings = query(connection, "SELECT @@autocommit, @@foreign_key_checks")[0]
    connection.close()
    row_count = wait_until(lambda: leader.query("SELECT COUNT(*) FROM d.payments"), "a read")[0][0]
    expect(row_count == 1 and settings == (1, 1),
           f"an acknowledged INSERT of an autocommit client left {row_count} rows; its autocommit and foreign_key_checks were {settings}, expected (1, 1)")


run_scenario(check_scenario)
