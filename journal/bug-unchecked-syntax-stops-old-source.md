# A program that MySQL rejects can stop the old source (open)

Found by an independent model's list of promises.

**Cause.** The cluster has the old source parse each view and stored program, and accepts it unchecked if that server does not answer.

**Why it stays.** A refusal would block such DDL for as long as the old source is down, and skipping the statement there would lose an acknowledged object.

**Narrowed.** Every keyword was tried as a name, and 3,000 mutated program bodies, on the cluster and on MySQL 8.4. All differences were reserved words. MySQL 8.4 reserves MANUAL, PARALLEL, QUALIFY and TABLESAMPLE, but the cluster recorded such words only for MySQL 9. Table definitions never reach the source's parser, so those were accepted even while it ran. The leader now probes these words when it starts the reverse stream, and refuses them without the source (`test/repro/regression/reserved_word_stops_old_source.py`). That costs six queries.

**Still accepted.** Other reserved words as a parameter or variable, and CUBE or an interval unit as an alias.

**Test.** `test/repro/open/progress/unchecked_syntax_stops_old_source.py`.
