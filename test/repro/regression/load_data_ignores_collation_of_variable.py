"""The SET clause of LOAD DATA reads a user variable in the character set that it had before the statement, as in MySQL."""
from harness import run_scenario
from oracle import compare_statements

SETUP = ["CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, content VARBINARY(20), digest CHAR(32))"]
FILES = {"latin1.txt": "é\n\\N\nb\n".encode("latin1"), "utf8mb4.txt": "é\n".encode(), "polish.txt": "Łukasz\t7\n".encode()}
INITIAL_VALUES = ["_utf8mb4'a'", "_latin1'a'", "1"]


def check_scenario() -> None:
    statements = []
    for index, value in enumerate(INITIAL_VALUES):
        for character_set in "latin1", "utf8mb4":
            variable = f"@{character_set}_{index}"
            statements += [
                f"SET {variable} = {value}",
                f"LOAD DATA LOCAL INFILE '{character_set}.txt' INTO TABLE t CHARACTER SET {character_set} ({variable}) "
                f"SET content = {variable}, digest = MD5({variable})",
                f"SELECT HEX(content), digest, HEX({variable}), CHARSET({variable}) FROM t ORDER BY id", "DELETE FROM t"]
    statements += [
        "SET @unread = _latin1'a', @amount = NULL",
        "LOAD DATA LOCAL INFILE 'polish.txt' INTO TABLE t (@unread, @amount) SET content = IF(@amount REGEXP '^[0-9]+$', @amount, NULL)",
        "SELECT content FROM t"]
    compare_statements(SETUP, statements, FILES)


run_scenario(check_scenario)
