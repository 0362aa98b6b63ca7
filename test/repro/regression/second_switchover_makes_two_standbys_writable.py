"""A switchover succeeds from a primary that another standby has already fenced, so two clusters accept writes.

The first switchover has a wrong --reverse-source, so the former primary is only read-only. The second standby still reports no lag,
and its switchover succeeds without the writes that the first one has acknowledged. Two concurrent switchovers end the same way.

Control: the first switchover has a correct --reverse-source.
"""
from harness import IS_CONTROL, Cluster, allocate_port, expect, run_scenario


def check_scenario() -> None:
    primary, first, second = Cluster(3), Cluster(1), Cluster(1)
    source = primary.get_followers()[0]
    primary.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    first.follow(source)
    second.follow(source)
    reverse_url = first.nodes[0].url if IS_CONTROL else f"mysql://root@127.0.0.1:{allocate_port()}"
    first.run("standby", "switchover", "--primary", primary.addresses, "--reverse-source", reverse_url, check=False)
    first.nodes[0].query("INSERT INTO d.t VALUES (1)")
    if second.run("standby", "switchover", "--primary", primary.addresses, "--reverse-source", second.nodes[0].url, check=False).returncode:
        expect(IS_CONTROL or source.query("SELECT @@super_read_only") == [(1,)], "the refused switchover has lifted the first one's fence")
        if not IS_CONTROL:  # The new primary is lost, and the operator returns to the former one.
            first.nodes[0].kill()
            source.query("SET GLOBAL super_read_only = OFF")
            second.run("standby", "switchover", "--primary", primary.addresses, "--reverse-source", second.nodes[0].url)
        return
    second.nodes[0].query("INSERT INTO d.t VALUES (2)")
    first.nodes[0].query("INSERT INTO d.t VALUES (3)")
    expect(False, f"both standbys accept writes, and have {[cluster.nodes[0].query('SELECT id FROM d.t') for cluster in (first, second)]}")


run_scenario(check_scenario)
