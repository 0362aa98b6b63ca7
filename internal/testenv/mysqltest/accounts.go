package mysqltest

import "fmt"

// ListMariaDBAccountStatements creates user, with Password and the privileges that the manual gives a migration from MariaDB.
func ListMariaDBAccountStatements(user string) []string {
	return []string{
		fmt.Sprintf("CREATE USER %s IDENTIFIED BY '%s'", user, Password),
		"GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, PROCESS, RELOAD, LOCK TABLES, CREATE TEMPORARY TABLES, REPLICATION SLAVE, BINLOG MONITOR, SLAVE MONITOR, " +
			"SUPER, READ_ONLY ADMIN, CREATE USER, ALTER, CREATE, DROP, INDEX, INSERT ON *.* TO " + user + " WITH GRANT OPTION",
	}
}

const managedPrivileges = "SELECT, INSERT, UPDATE, DELETE, CREATE, DROP, RELOAD, PROCESS, REFERENCES, INDEX, ALTER, SHOW DATABASES, CREATE TEMPORARY TABLES, " +
	"LOCK TABLES, EXECUTE, REPLICATION SLAVE, REPLICATION CLIENT, CREATE VIEW, SHOW VIEW, CREATE ROUTINE, ALTER ROUTINE, CREATE USER, EVENT, TRIGGER"

// ListManagedAccountStatements creates user, with Password and the privileges of the master user of RDS.
func ListManagedAccountStatements(user string) []string {
	return []string{fmt.Sprintf("CREATE USER %s IDENTIFIED BY '%s'", user, Password), "GRANT " + managedPrivileges + " ON *.* TO " + user}
}

// ListManagedProcedureStatements defines the replication procedures of RDS for MySQL 8.4. Like the originals, they return result sets.
func ListManagedProcedureStatements() []string {
	const login = "host VARCHAR(255), port INT, user TEXT, password TEXT"
	formatChange := func(options string) string {
		return `SET @statement = CONCAT('CHANGE REPLICATION SOURCE TO SOURCE_HOST = ', QUOTE(host), ', SOURCE_PORT = ', port, ', SOURCE_USER = ', QUOTE(user), ` +
			`', SOURCE_PASSWORD = ', QUOTE(password), ', SOURCE_SSL = ', ssl_encryption, ` + options + `); PREPARE s FROM @statement; EXECUTE s`
	}
	statements := []string{"SET sql_log_bin = 0", "CREATE TABLE mysql.rds_heartbeat2 (id INT PRIMARY KEY, value BIGINT)"}
	for signature, body := range map[string]string{
		"rds_set_external_source_with_auto_position(" + login + ", ssl_encryption BOOL, delay INT)": formatChange("', SOURCE_AUTO_POSITION = 1, SOURCE_DELAY = ', delay"),
		"rds_set_external_source(" + login + ", file TEXT, position BIGINT, ssl_encryption BOOL)":   formatChange("', SOURCE_LOG_FILE = ', QUOTE(file), ', SOURCE_LOG_POS = ', position"),
		"rds_set_external_source_gtid_purged(uuid VARCHAR(36), start_pos BIGINT, end_pos BIGINT)":   "SET GLOBAL gtid_purged = CONCAT('+', uuid, ':', start_pos, '-', end_pos)",

		"rds_start_replication()":     "START REPLICA; SELECT 'Replication started.' AS Message",
		"rds_stop_replication()":      "STOP REPLICA; SELECT 'Replication is stopped.' AS Message",
		"rds_reset_external_source()": "STOP REPLICA; RESET REPLICA ALL; SELECT 'Replica has been reset.' AS Message",
	} {
		statements = append(statements, fmt.Sprintf("CREATE PROCEDURE mysql.%s BEGIN %s; END", signature, body))
	}
	return statements
}
