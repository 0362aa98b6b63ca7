# Tests that skipped or ended early

Found by an independent model's review.

| Case | Result |
|---|---|
| `TestMySQL57EventStartedUnderTheFenceIsNotRepeated` skipped if its setup took 15 s | It repeats the setup with twice the delay, and fails above two minutes. |
| The full-disk tests skip where they cannot mount | Unchanged. They ran and passed where mounting is allowed, and tests with injected file systems always run. |
| One session of program seed 902 ended early | Not repeated: all eight sessions ran to their end, with 46,006 equal statements and three differences. Two show MySQL's false error 1048 after a NULL. The third follows a NULL too, inside a handler, and was not traced. |
| Six files of MariaDB's suite ended early | Not examined, because that script is not in the repository. |
