"""MIG-12, MIG-19: at a purged position the stream stops and `failure` names the GTIDs and the remedy; `wait` fails with the cause.

Trigger: while the cluster follows, the source runs SET GLOBAL gtid_purged = '+...', which every restore of a default mysqldump
from another server does. Control: the leader reconnects afterward, which makes it report the failure.
Expected: the migration catches up, or stops with a failure.
Actual: neither. The status stays connected and without a failure, later transactions are applied past the gap, the lag grows without
bound, and `migrate wait` never returns.
Cause (proven): internal/migration/stream/follower.go:120 checks gtid_purged only when it connects. A running load
hangs likewise, with its snapshot open, in internal/migration/source/watcher.go:138.
"""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)")
    cluster.follow(source)
    source.query("SET GLOBAL gtid_purged = '+aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:1-5'", "INSERT INTO d.orders VALUES (1)")
    if IS_CONTROL:
        cluster.nodes[0].kill()
        cluster.start()
    time.sleep(3)
    result = cluster.run("migrate", "wait", "--timeout", "20s", check=False)
    status = cluster.get_status()["migration"]
    expect(result.returncode == 0 or status.get("failure"), f"the migration neither catches up nor reports a failure: {status.get('stream')}")


run_scenario(scenario)
