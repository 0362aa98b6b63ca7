"""TXN-6, P5: errors 1290 and 1213 mean that nothing was applied; otherwise the error is 1180.

Trigger: a procedure commits an INSERT and later reads a table; in between, the leader is cut off from the other nodes.
Control: no partition.
Expected: CALL succeeds or gets 1180.
Actual: CALL gets 1290, "The statement was not executed", although its INSERT is committed. The documented retry inserts it twice.
Cause (proven): internal/sql/engine/program.go:263 and internal/sql/engine/statement.go:185 turn only ErrNotLeader into 1180
after completed effects, but not ErrNoQuorum.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster(with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "USE d", "CREATE TABLE payments (id INT AUTO_INCREMENT PRIMARY KEY, amount INT)",
                 """CREATE PROCEDURE pay() BEGIN
                      START TRANSACTION; INSERT INTO payments (amount) VALUES (100); COMMIT;
                      DO SLEEP(2);
                      SELECT SUM(amount) FROM payments;
                    END""")
    with ThreadPoolExecutor() as pool:
        call = pool.submit(leader.query, "CALL d.pay()")
        wait_until(lambda: follower.query("SELECT * FROM d.payments"), "the commit")
        if not IS_CONTROL:
            cluster.isolate(leader)
        error = call.exception()
    rows = wait_until(lambda: follower.query("SELECT * FROM d.payments"), "a read")
    expect(error is None or error.args[0] not in (1290, 1213), f"CALL failed with {error}, but it committed {rows}")


run_scenario(scenario)
