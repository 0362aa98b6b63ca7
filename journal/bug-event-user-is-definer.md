# USER() in an event was the definer

**Found by** an independent model's test. MySQL gives `event_scheduler@localhost`, so audit columns changed at a cutover. `ROW_COUNT()` at the start of a body was 0 instead of -1.

**Cause.** The event's session had the definer as its client.

**Fix.** Both have MySQL's values. The process list and the privileges still use the definer.

**Regression.** The first fix replaced the client's address, so an event got the database grants of `NAME@localhost` instead of those of its definer's host. An independent model's test found that. Only `USER()` has the other value now.

**Test.** `event_user_is_definer.py`. **Cost.** None.
