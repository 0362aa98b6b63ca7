# Clock skew of the source repeated an event

**Found by** an independent model's tests (`promotion_repeats_event_of_source_with_fast_clock.py`, `rollback_repeats_event_on_source_with_slow_clock.py`).

**Showed.** A monthly event ran on both sides: after a promotion if the source's clock was ahead, and after a rollback with an external fence if it was behind.

**Cause.** The promotion skipped times by the leader's clock. The rollback waited for the source's clock only after the operator could lift the fence.

**Fix.** The leader measures the offset, records it if it is a second or more, and skips up to the source's time. With an external fence, `rolled_back` begins only once the source's clock has passed the last run.

**Siblings.** The record covers a leader that never reached the source.

**Tests.** The scripts. **Cost.** With an external fence, a rollback's freeze lasts up to the skew if an event has just run.
