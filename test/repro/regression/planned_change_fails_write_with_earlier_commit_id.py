"""A planned leader change waits for a transaction whose commit ID was read just before it began (CLIENT-1)."""
import concurrent.futures

import pymysql

from harness import Cluster, expect, query, run_scenario

ELECTION_TIMEOUT_SECONDS = 3
UPDATE = "UPDATE d.counters SET n = n + 1"


def check_scenario() -> None:
    cluster = Cluster(3, [f"--election-timeout={ELECTION_TIMEOUT_SECONDS}s"])
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.counters (n INT)", "INSERT INTO d.counters VALUES (0)")
    cases = [(node.connect(), statements) for node in (leader, follower) for statements in ([UPDATE], ["BEGIN", UPDATE, "COMMIT"])]
    commit_ids = [query(connection, "TRANSLOAD COMMIT ID")[0][0] for connection, _ in cases]
    failures = []
    with concurrent.futures.ThreadPoolExecutor() as executor:
        transfer = executor.submit(cluster.run, "member", "transfer-leader")
        concurrent.futures.wait([transfer], timeout=1)
        for connection, statements in cases:
            try:
                query(connection, *statements)
            except pymysql.MySQLError as error:
                failures.append(f"{statements} got {error}")
        transfer.result()
    expect(not failures, "\n".join(failures))
    statuses = [follower.query(f"TRANSLOAD COMMIT STATUS '{commit_id}'")[0][0] for commit_id in commit_ids]
    expect(statuses == ["committed"] * len(cases), f"the statuses are {statuses}")


run_scenario(check_scenario)
