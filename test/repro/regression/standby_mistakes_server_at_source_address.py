"""A standby takes any cluster at its source's address for its primary.

If the address leads to the standby itself, as a load balancer's fallback does, it reports no lag, and `promote` calls
the source running. After the promotion, it makes an unrelated cluster at that address read-only.

STANDBY-1, STANDBY-3. Control: the address leads nowhere.
"""
from harness import IS_CONTROL, Cluster, Link, allocate_port, expect, run_scenario, wait_until


def check_scenario() -> None:
    primary, standby, unrelated = Cluster(1), Cluster(1), Cluster(1)
    node, link = primary.nodes[0], Link(primary.nodes[0].port)
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    url = node.url.replace(str(node.port), str(link.port))
    standby.run("migrate", "start", "--source", url)
    standby.run("migrate", "wait")
    findings = []

    link.target_port = allocate_port() if IS_CONTROL else standby.nodes[0].port
    node.kill()
    try:
        wait_until(lambda: standby.get_status()["migration"]["stream"].get("lag_seconds", 0) > 3, "the lag", 20)
    except TimeoutError:
        findings.append(f"without its primary, the standby reports {standby.get_status()['migration']['stream']}")
    promotion = standby.run("migrate", "promote", "--external-fence", "--accept-differences", check=False)
    if promotion.returncode:
        findings.append(f"promote failed: {promotion.stderr}")
        link.target_port = allocate_port()
        standby.run("migrate", "promote", "--external-fence", "--accept-differences")

    if not IS_CONTROL:
        link.target_port = unrelated.nodes[0].port
        wait_until(lambda: unrelated.nodes[0].query("SELECT @@super_read_only") == [(1,)] or "unrelated" in standby.run("migrate", "status").stdout, "a connection")
    if unrelated.nodes[0].query("SELECT @@super_read_only") != [(0,)]:
        findings.append("the promoted standby has made an unrelated cluster read-only")
    expect(not findings, "; ".join(findings))

    link.target_port = node.port
    primary.start()
    wait_until(lambda: node.query("SELECT @@super_read_only") == [(1,)], "the fence of the former primary")


run_scenario(check_scenario)
