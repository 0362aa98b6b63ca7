"""A node that has missed a successful login does not lock the account."""
import time

import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario

CREATE = "CREATE USER app IDENTIFIED BY 'correct' FAILED_LOGIN_ATTEMPTS 3 PASSWORD_LOCK_TIME 1"


def scenario() -> None:
    cluster = Cluster(with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query(CREATE)

    def attempt_login(password: str) -> int:
        try:
            leader.connect(user="app", password=password).close()
            return 0
        except pymysql.MySQLError as error:
            return error.args[0]

    outcomes = [attempt_login("wrong"), attempt_login("wrong")]
    if not IS_CONTROL:
        cluster.isolate(follower)
    time.sleep(10)
    outcomes.append(attempt_login("correct"))
    cluster.heal()
    time.sleep(8)
    outcomes += [attempt_login("wrong"), attempt_login("correct"), attempt_login("correct")]
    expect(outcomes == [1045, 1045, 0, 1045, 0, 0], f"wrong, wrong, correct, wrong, correct, correct got {outcomes}")


run_scenario(scenario)
