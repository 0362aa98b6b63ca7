"""CLIENT-4, SQL-3: KILL QUERY ends a waiting statement on any node.

Trigger: LOAD DATA LOCAL of a 10 MB file through a follower waits for a row lock, and gets KILL QUERY.
Control: the same on the leader.
Expected: error 1317 at once.
Actual: KILL returns OK, but the statement keeps waiting and keeps its locks, until the lock wait ends.
Cause (proven): relayLocalFile (internal/server/remote_session.go:156) blocks on the link and does not watch the command's
context, so the cancellation is sent only after the whole file.
"""
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import DIRECTORY, IS_CONTROL, Cluster, expect, query, run_scenario


def scenario() -> None:
    cluster, path = Cluster(), DIRECTORY / "rows.tsv"
    path.write_text("".join(f"{i}\t{'x' * 100}\n" for i in range(100_000)))
    node = cluster.get_leader() if IS_CONTROL else cluster.get_followers()[0]
    blocker, loader = node.connect(), node.connect(local_infile=True)
    query(blocker, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, body TEXT)", "BEGIN", "INSERT INTO d.t VALUES (5, '')")
    with ThreadPoolExecutor() as pool:
        load = pool.submit(query, loader, f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE d.t")
        time.sleep(2)
        node.query(f"KILL QUERY {loader.thread_id()}")
        has_ended = bool(wait([load], timeout=10).done)
        query(blocker, "ROLLBACK")
    expect(has_ended, "LOAD DATA was still waiting 10 s after KILL QUERY")


run_scenario(scenario)
