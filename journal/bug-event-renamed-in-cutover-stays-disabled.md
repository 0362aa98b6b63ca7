# An event that was renamed during a cutover stayed disabled

Found by an independent model's test.

**Cause.** The cutover disables the source's events before the fence, and knew them only by name.

**Fix.** It also records their creation times, except one that an event with that status already shares.

**Test.** `TestEventThatIsRenamedBeforeTheFenceStaysEnabled`.

**Cost.** A field in the migration's record.
