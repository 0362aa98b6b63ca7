"""A process that advertises the address of a paused voter does not replace it."""
import time

from harness import IS_CONTROL, TRANSLOAD, WITNESS_DIRECTORY, Cluster, Server, allocate_port, expect, run_scenario


def scenario() -> None:
    cluster = Cluster()
    leader, voter = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    stray = Server("stray", "root")
    stray.command = [TRANSLOAD, "node", f"--data-dir={stray.data_directory}", f"--listen={stray.address}", "--memory=512MiB",
                     f"--peer-listen=127.0.0.1:{allocate_port()}", f"--witness-dir={WITNESS_DIRECTORY}/stray",
                     f"--peer-advertise=127.0.0.1:{cluster.peer_ports[cluster.nodes.index(voter)]}",
                     "--peers=" + ",".join(f"127.0.0.1:{port}" for port in cluster.peer_ports)]
    stray.start()
    time.sleep(3)
    if not IS_CONTROL:
        voter.pause()
        time.sleep(2)
        voter.resume()
    time.sleep(10)
    print(cluster.run("status", check=False).stdout, voter.log_path.read_text()[-600:], stray.log_path.read_text()[-600:])
    roles = [node["role"] for node in cluster.get_status()["nodes"] if node["reachable"]]
    expect(voter.is_running() and sorted(roles) == ["follower", "follower", "leader"],
           f"the intact voter {'runs' if voter.is_running() else 'has exited'}; reachable members: {roles}")


run_scenario(scenario)
