"""KILL QUERY ends a LOAD DATA LOCAL through a follower that waits for a lock while its file fills the link."""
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
    expect(load.exception() and load.exception().args[0] == 1317, f"expected error 1317, got {load.exception()}")
    expect(query(loader, "SELECT COUNT(*) FROM d.t FOR UPDATE") == [(0,)], "the killed statement left rows")


run_scenario(scenario)
