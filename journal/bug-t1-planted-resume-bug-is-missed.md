# The planted resume bug was missed in two of four runs

Found in earlier runs of the planted bugs.

`TestPlantedResumeFromReadPosition` used random partitions of 0.1 to 2 s. The bug shows only if one hits the leader, outlasts the election, and loses entries that the leader has appended.

**Fix.** Its fault now cuts the leader off until another node leads, and drops the held bytes. The mutation, the workload, the seed and the expected violations are unchanged. It caught the bug in six of six runs.

`make test-faults` also lacked the tag `mysql`, so it never ran five planted bugs. It now adds that tag if `MYSQL_PREFIX` is set.
