# A restart of MySQL 5.7 repeated one-time events that the cluster had run

**Found by** an independent model's test (`mysql57_restart_repeats_one_time_event.py`).

**Showed.** The old source restarted with the confirmed `super_read_only=ON`, and committed each overdue event. The rollback was then refused.

**Cause.** MySQL 5.7 starts its scheduler before that option takes effect, like MySQL 8. The cutover disabled events only on MySQL 8.

**Fix.** It disables them on 5.7 too, and so does a leader after a cutover by an earlier release.

**Test.** The script. `TestEventsOfMySQL57` compared the status of both sides after the cutover, and now does so before it and after the rollback.

**Cost.** With the scheduler on, a 5.7 source whose event cannot be disabled is refused, as on 8.0.21.
