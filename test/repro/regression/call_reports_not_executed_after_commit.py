"""A CALL that loses its quorum after a commit gets neither 1290 nor 1213."""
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
