# Error 1180 had the SQLSTATE of a rollback

Script: `committed_write_gets_sqlstate_of_rollback`, from an independent model's test. JDBC drivers report class 40 as a rollback and ignore the subclass 003, so a retry paid twice.

**Fix.** All three sources of error 1180 use MySQL's HY000.

**Cost.** A client that matches 40003 must match the number 1180.
