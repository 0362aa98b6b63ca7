"""Through a follower, COM_RESET_CONNECTION has released the session's locks when it returns."""
from harness import IS_CONTROL, Cluster, expect, query, run_scenario

COM_RESET_CONNECTION, ROUND_COUNT = 0x1F, 10_000


def scenario() -> None:
    cluster, refusal_count = Cluster(), 0
    connection = (cluster.get_leader() if IS_CONTROL else cluster.get_followers()[0]).connect()
    for _ in range(ROUND_COUNT):
        refusal_count += query(connection, "SELECT GET_LOCK('job', 0)") != [(1,)]
        connection._execute_command(COM_RESET_CONNECTION, b"")
        connection._read_ok_packet()
    expect(refusal_count == 0, f"the lock was still held after {refusal_count} of {ROUND_COUNT} acknowledged resets")


run_scenario(scenario)
