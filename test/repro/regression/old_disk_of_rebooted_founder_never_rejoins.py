"""A founder that rebooted before its cluster grew catches up from a copy of its disk from that time."""
import shutil

from harness import DIRECTORY, IS_CONTROL, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster(flags=["--single-machine"], start=False)
    founder, *added = cluster.nodes
    peer_addresses = [f"127.0.0.1:{port}" for port in cluster.peer_ports]
    for node in cluster.nodes:
        node.command = [f"--peers={peer_addresses[0]}" if flag.startswith("--peers=") else flag for flag in node.command]
    founder.start()
    cluster.send_init()
    wait_until(lambda: founder.query("SHOW DATABASES"), "the first node")
    founder.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    founder.kill()
    if not IS_CONTROL:
        shutil.rmtree(WITNESS_DIRECTORY / str(founder.port))
    founder.start()
    wait_until(lambda: founder.query("SHOW DATABASES"), "the first node")
    founder.kill()
    shutil.copytree(founder.data_directory, DIRECTORY / "copy")
    for node in cluster.nodes:
        node.start()
    wait_until(lambda: founder.query("SHOW DATABASES"), "the first node")
    for address in peer_addresses[1:]:
        cluster.run("member", "add", address)
    wait_until(lambda: sorted(node["role"] for node in cluster.get_status()["nodes"]) == ["follower", "follower", "leader"], "three voters")
    founder.query("INSERT INTO d.t VALUES (2)")

    founder.kill()
    shutil.rmtree(founder.data_directory)
    (DIRECTORY / "copy").rename(founder.data_directory)
    founder.start()
    rows = wait_until(lambda: not founder.is_running() or founder.query("SELECT id FROM d.t ORDER BY id"), "the old disk")
    expect(rows == [(1,), (2,)], f"the node did not catch up: {founder.log_path.read_text().splitlines()[-1]}")


run_scenario(scenario)
