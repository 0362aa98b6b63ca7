# A first read of a table that had become a view got error 1412

Found by an independent model's test.

The check that protects a [repeated read](bug-reads-take-no-metadata-lock.md) from that change also refused a first one, which MySQL serves. It now applies only if the transaction has the name's metadata lock from before.

**Test.** `checkFirstReadAfterRename` in `TestPlainReadsTakeMetadataLocks`. **Cost.** A follower forwards such reads.
