# Membership changes ignored bulk files

Found by an independent model's test.

After five nodes shrank to three, the files of an acknowledged transaction were on the leader only. A follower acknowledges an entry without its files, so the commit of a configuration proved nothing about them.

**Fix.** `consensus/file_quorum.go` orders changes of the voters and proposals with files. A removal or promotion waits until a quorum of the resulting voters has applied every entry that has files or is compacted. A proposal counts its files' copies among the current voters, and sends missing ones first.

**Cost.** A removal can be refused after 8 s, and a change can delay commits for up to 3 s.

**Test.** `TestRemovalWaitsForTheFilesOfCommittedEntries`.
