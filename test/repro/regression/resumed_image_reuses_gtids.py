"""A source that resumes from a memory image keeps its start time. The cutover fails if it has reused GTIDs, although the stream is still connected.

The image is a second server that started from the same disk in the same second. In the second run, both purge their transactions.
"""
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Link, MySQL, expect, run_scenario, wait_until

START_TIME_QUERY = "SELECT UNIX_TIMESTAMP() - VARIABLE_VALUE FROM performance_schema.global_status WHERE VARIABLE_NAME = 'Uptime'"


def start_in_same_second(source: MySQL, image: MySQL) -> bool:
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda server: server.kill(signal.SIGTERM), (source, image)))
        shutil.rmtree(image.data_directory)
        shutil.copytree(source.data_directory, image.data_directory)
        list(executor.map(MySQL.start, (source, image)))
    return source.query(START_TIME_QUERY) == image.query(START_TIME_QUERY)


def purge_binlog(server: MySQL) -> bool:
    return len(server.query("FLUSH BINARY LOGS", "DO SLEEP(0.2)", "PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY", "SHOW BINARY LOGS")) == 1


def check_resumed_image(is_purged: bool) -> None:
    source, image, cluster = MySQL(), MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    wait_until(lambda: start_in_same_second(source, image), "equal start times", timeout=120)
    link = Link(source.port)
    source.url = source.url.replace(source.address, f"127.0.0.1:{link.port}")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    source.query("INSERT INTO d.t VALUES (1)")
    image.query("INSERT INTO d.t VALUES (2)")
    wait_until(lambda: cluster.nodes[0].query("TABLE d.t"), "the streamed row")
    if is_purged:
        wait_until(lambda: purge_binlog(source), "the source's purge")
        for command in "pause", "resume", "wait", "verify":
            cluster.run("migrate", command)
        wait_until(lambda: not cluster.get_status()["migration"].get("unchecked_tables"), "the comparison")
        time.sleep(1)  # A file's creation time has whole seconds.
        wait_until(lambda: purge_binlog(image), "the image's purge")
    link.target_port = image.port
    cutover = cluster.run("migrate", "cutover", check=False)
    if is_purged:
        return expect("the source and the cluster differ" in cutover.stderr, f"the cutover printed {cutover.stdout + cutover.stderr!r}")
    expect("another transaction now has the applied GTID" in cutover.stderr, f"the cutover printed {cutover.stdout + cutover.stderr!r}")
    source.kill()
    failure = wait_until(lambda: cluster.get_status()["migration"].get("failure"), "the stream's failure")
    expect("another transaction now has the applied GTID" in failure, f"the stream stopped with {failure!r}")


def scenario() -> None:
    check_resumed_image(is_purged=False)
    check_resumed_image(is_purged=True)


run_scenario(scenario)
