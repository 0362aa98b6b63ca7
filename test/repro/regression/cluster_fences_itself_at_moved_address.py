"""CUT-4: the cluster stays writable when the source's address moves to it after the cutover."""
import signal

import pymysql

from harness import PASSWORD, Cluster, Link, MySQL, Violation, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    address, node = Link(source.port), cluster.nodes[0]
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT AUTO_INCREMENT PRIMARY KEY)")
    source.url = f"mysql://admin:{PASSWORD}@127.0.0.1:{address.port}"
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    address.target_port = node.port
    node.kill(signal.SIGTERM)
    cluster.start()
    # The other text follows an attempt to fence the server at that address.
    wait_until(lambda: any(text in node.log_path.read_text() for text in ("leads to this cluster", "has lost super_read_only")), "the leader's login")
    try:
        node.query("DO SLEEP(1)", "INSERT INTO shop.orders VALUES ()")
    except pymysql.MySQLError as error:
        raise Violation(f"the cluster refuses writes: {error}") from error


run_scenario(scenario)
