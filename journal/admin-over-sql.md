# Administration travels over the SQL port

## Problem

The CLI is given SQL addresses only, and its calls must be authenticated. They carry the source's password.

## Options

- An HTTP API on a second port needs port discovery, its own authentication and its own TLS setup.
- A SQL statement reuses accounts, the `SUPER` privilege and client TLS. Its cost is hexadecimal requests and base64 in responses.

## Decision

`TRANSLOAD ADMIN operation request`. The only bulk user is `backup`, which copied 424 MB in about 5 s over TLS, a node's loopback and
six connections; a binary framing would be faster and has not been needed. HTTP serves only health checks, metrics and the read-only page.

## What went wrong

- `member remove` of the leader reported an unknown outcome, because the node exited before it had answered. The CLI now moves leadership first.
- A call to a paused leader would never return. The client now watches for a higher term during every call and repeats idempotent ones.
- `cluster up` first probed with root's password, which fails once it is changed. It uses `/health/ready`, and the peers have their own secret.
