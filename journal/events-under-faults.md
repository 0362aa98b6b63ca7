# Two suspicions about events

Recorded histories had a one-second event with the same `NOW()` twice after a restart, and one-time events that "never ran" just after a node's kill.

One run of 100 s on three nodes had 20 kills, SIGTERMs and pauses, mostly of the leader. Each of 1,900 acknowledged one-time events, due 0 to 2 s after its creation, ran exactly once.
An event with 100 scheduled seconds ran 100 times, with 99 values of `NOW()`.

The repeated `NOW()` is therefore a late run: the next leader runs the missed times in sequence, and `NOW()` is the real time. The missing runs did not reproduce.
One cause of such a note is fixed since: [an event that was due at once waited for the next second](bug-event-that-is-due-at-once-starts-late.md).
