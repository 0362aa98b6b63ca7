"""In phase `restoring_source`, `promote` drops the source's acknowledged writes without --accept-data-loss, although no leader has followed it.

The cluster stops after a rollback has made the source writable. The source acknowledges a write, and is then lost. The restarted leader
has never seen the source. cutover-and-rollback.md requires --accept-data-loss if "the leader was not following the source when it was lost,
as after a leader change", but `promote --source-is-stopped` succeeds.

CUT-13.
Control: the rollback completes before the cluster stops, so the phase is `rolled_back`. `promote` then asks for --accept-data-loss.
"""
import threading

from harness import IS_CONTROL, Cluster, Link, MySQL, expect, query, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node, link = cluster.nodes[0], Link(source.port)
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    cluster.run("migrate", "start", "--source", source.url.replace(source.address, f"127.0.0.1:{link.port}"))
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    if IS_CONTROL:
        cluster.run("migrate", "rollback")
    else:
        link.delay_seconds = 0.05  # The leader learns of the unfencing after this delay.
        rollback = threading.Thread(target=lambda: cluster.run("migrate", "rollback", check=False), daemon=True)
        rollback.start()
        with source.connect() as connection:
            while query(connection, "SELECT @@read_only")[0][0]:
                if not rollback.is_alive():
                    raise RuntimeError("the rollback has ended, and the source still has read_only=1")
    node.kill()
    source.query("INSERT INTO shop.orders VALUES (1)")
    source.kill()
    cluster.start()
    phase = wait_until(lambda: (phase := cluster.get_status()["migration"]["phase"]) != "unknown" and phase, "the phase")
    result = cluster.run("migrate", "promote", "--source-is-stopped", "--external-fence", check=False)
    expect(result.returncode != 0, f"promote without --accept-data-loss exited with 0 in phase {phase}; "
           f"the source had acknowledged row 1, and the cluster has {node.query('SELECT id FROM shop.orders')!r}")
    if "--accept-data-loss" not in result.stderr:
        raise RuntimeError(f"promote failed for another reason: {result.stderr}")


run_scenario(check_scenario)
