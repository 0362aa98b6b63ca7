# The sysbench test ended at an interrupted lock wait

Found by a run of CI on a busy host. `TestTakeoverFromMySQLUnderSysbench` requires that the fence stops sysbench with error 1290, but it ended with 1317.

**Cause.** The test was wrong. The fence [interrupts row lock waits](../docs/migration.md) with 1317, as it did in 443ddc7, and sysbench exits at its first unexpected error.

**Fix.** sysbench now retries 1317, as it does deadlocks. The test still requires 1290 and equal rows. A reviewer noted that an interruption before the cutover would then pass, so the test also requires that MySQL has counted none by then. The product is unchanged, so there is no cost.
