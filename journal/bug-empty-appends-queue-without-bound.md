# A stalled disk queued responses without a bound

Found by an independent model's reading, and shown only in one process.

A leader repeats an append at each heartbeat until the follower answers, and the follower queues each answer behind its pending sync. On a stalled or full disk the queue grew by 20 messages a second.

**Fix.** A follower drops appends while 8,192 messages wait for its disk. The leader repeats them. It costs nothing below that length, which is eight times the flow control's window.

**Test.** `TestStalledDiskQueuesABoundedNumberOfEmptyAppends`.
