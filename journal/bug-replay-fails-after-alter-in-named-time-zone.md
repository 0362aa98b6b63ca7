# A replay evaluates DDL with part of its context

**Found by** an independent model's test, `replay_fails_after_alter_in_named_time_zone.py`.

**Symptom.** Also `replay_converts_offset_text_in_other_zone`, `replay_casts_time_with_another_date`, `replay_fails_after_create_select_with_foreign_key`, `replay_changes_data_access_of_functions` and `streamed_alter_keeps_instant_of_repeated_hour`. Restored values and definitions differed, or the restore failed at a later statement.

**Cause.** The logged statement is written for MySQL replicas, and had the zone's name and the time only where they were predicted to matter. The converter moved an instant of the repeated hour only in some SQL modes.

**Fix.** The time is always logged. A `replay=` comment has the named zone of any table DDL, `max_allowed_packet` for expressions, the added data access, and the implicit indexes and special defaults of a generated definition. The converter always discards the instant.

**Siblings and alternatives.** MySQL replicas get the zone's name also for offset literals and for dates read from text. An interrupted change that may convert a TIME resumes only on the same day. A MySQL replica still keeps the implicit index of `CREATE TABLE ... SELECT` as an explicit one.

**Tests.** The six scripts, `TestReplayHasTheContextOfDDL`, and `TestBinlogStatementCarriesTheSession`.

**Cost.** The comment appears in the binlog. More DDL in a named zone needs the replica's time zone tables.
