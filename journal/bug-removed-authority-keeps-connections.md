# Connections outlived their certificate authority (K60)

- **Found by:** An independent model's review.
- **Symptom:** After a stolen authority was removed from `ca.crt`, its open peer connections continued until the node restarted.
- **Cause:** A certificate is verified only in the handshake.
- **Fix:** A node records each peer connection with its chain and 16 bytes of its keying material. When the chain's root is removed, it dials the peer's address with the new authorities, and asks whether that process holds the other end. Otherwise it closes the connection.
- **Rejected:** Closing them all would break every forwarded session in a routine replacement, which is promised to keep open connections. Confirming the old certificate instead of the connection would spare a stolen node key.
- **Test:** `TestRemovedAuthorityKeepsOnlyTheConnectionsThatAMemberConfirms`, which includes connections that claim a member's address or the server's own.
- **Cost:** A member of an earlier release cannot confirm, so its connections are closed and dialed again.
