"""P11: for each scheduled time of an event, at most one run commits, on either side.

Trigger: a MySQL 5.7 source, prepared as docs/mysql-5.7.md says, restarts during a cutover attempt,
which then times out. Its scheduler starts an hourly event under super_read_only; the body commits
after the abort has unfenced the source. A second cutover follows. Control: no restart.
Expected: one run. Actual: the cluster runs the same time again.
Cause (proven): under super_read_only, 5.7 starts events without setting LAST_EXECUTED. Only the
rollback compensates (internal/migration/rollback.go:175, skipUnrecordedEventRuns);
finishAbortedCutover (internal/migration/cutover.go:317) does not.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, Link, MySQL, expect, query, run_scenario, wait_until

CUTOVER = "migrate", "cutover", "--source-restarts-read-only"


def scenario() -> None:
    source = MySQL(["event_scheduler=ON", "master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX")
    cluster, link = Cluster(1), Link(source.port)
    source.url = source.url.replace(source.address, f"127.0.0.1:{link.port}")
    source.query("CREATE DATABASE d", "CREATE TABLE d.runs (id INT AUTO_INCREMENT PRIMARY KEY, version TEXT)", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)

    def wait_for_phase(phase: str) -> None:
        wait_until(lambda: cluster.get_status().get("migration", {}).get("phase") == phase, phase)

    source.query("CREATE EVENT d.hourly ON SCHEDULE EVERY 1 HOUR STARTS NOW() + INTERVAL 20 SECOND "
                 "DO BEGIN DO GET_LOCK('gate', 100); INSERT INTO d.runs (version) VALUES (VERSION()); END")
    due_time = time.monotonic() + 20
    with source.option_path.open("a") as options:
        options.write("super_read_only=ON\n")
    # A running write delays the fence, so that the attempt stays open.
    pool, gate = ThreadPoolExecutor(), source.connect()
    query(gate, "DO GET_LOCK('write', 0)")
    pool.submit(source.query, "INSERT INTO d.t VALUES (GET_LOCK('write', 100))")
    attempt = pool.submit(cluster.run, *CUTOVER, "--timeout", "12s", check=False)
    wait_for_phase("cutting_over")
    wait_until(lambda: source.query("SELECT @@event_scheduler") == [("OFF",)], "the scheduler to stop")
    link.cut()
    if IS_CONTROL:
        gate.close()
    else:
        source.kill()
        source.start()
    gate = source.connect()
    query(gate, "DO GET_LOCK('gate', 0)")
    assert time.monotonic() < due_time - 1, "the event was due too early"
    time.sleep(due_time + 2 - time.monotonic())
    wait_for_phase("unfencing")
    link.heal()
    wait_for_phase("following")
    assert attempt.result().returncode == 1
    gate.close()
    time.sleep(1)
    cluster.run(*CUTOVER)
    time.sleep(4)
    runs = cluster.nodes[0].query("SELECT version FROM d.runs")
    expect(len(runs) <= 1, f"one time of an hourly event committed on both sides: {runs}")


run_scenario(scenario)
