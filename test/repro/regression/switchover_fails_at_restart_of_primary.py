"""A switchover repeats its checks if the primary's node fails during them."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, expect, run_scenario


def check_scenario() -> None:
    east, west = Cluster(), Cluster(1)
    source_node = east.get_followers()[0]
    source_node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    west.follow(source_node)
    source_node.kill()
    with ThreadPoolExecutor(1) as executor:
        switchover = executor.submit(west.run, "standby", "switchover", "--primary", east.addresses, "--reverse-source", west.nodes[0].url,
                                     "--timeout", "100s", check=False)
        time.sleep(2)
        source_node.start()
        result = switchover.result()
    expect(result.returncode == 0, f"the switchover failed: {result.stderr}")
    west.nodes[0].query("INSERT INTO d.t VALUES (2)")


run_scenario(check_scenario)
