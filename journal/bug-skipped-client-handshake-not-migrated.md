# A source's skip-character-set-client-handshake was lost

Found by an independent model's test.

Clients that ask for latin1 and send UTF-8 worked on such a source. After the cutover, their text was stored doubly encoded. No variable of MySQL shows the option, so the migration did not see it.

Source connections now ask for a collation that is no server's default, and note what they got. The result becomes `transload_character_set_client_handshake`,
which logins and `COM_CHANGE_USER` obey. A second connection as a probe was rejected, because it could hit a connection limit during the freeze.

**Cost.** Nodes of 443ddc7 ignore the variable. Sessions do not carry it, so those nodes still accept forwarded statements.

**Test.** `test/repro/regression/skipped_client_handshake_not_migrated.py`, which fails on 443ddc7.
