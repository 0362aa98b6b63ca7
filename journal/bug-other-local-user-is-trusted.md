# Every user of the machine was trusted (K61)

- **Found by:** An independent model's review.
- **Symptom:** Any local user read the status page and Go's profiles. A command sent root's password to whoever listened on the loopback port.
- **Cause:** A loopback address counted as proof of identity.
- **Fix:** On Linux, both ask the kernel who owns the other socket. The page needs root or the node's user, and no `Forwarded` or `X-Forwarded-For` header. A command needs its own user or a system user, since it cannot know the node's.
- **What remains:** The connection to a source on loopback is unencrypted by default. Reading it takes root. The node cannot know which user should own that port, as with an SSH tunnel, so verification needs `ssl-mode`.
- **Tests:** `other_local_user_is_trusted.py`, `TestLoopbackServerOfAnotherRegularUserIsRefused`, `TestStatusPageWithoutAPasswordRefusesAProxy`.
- **Cost:** A tunnel of another user, or a reverse proxy, needs `--page-password-file`. A node that runs as another regular user needs `--tls-ca` or `--tls-skip-verify`.
