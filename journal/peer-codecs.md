# The positional codecs stay

## Problem

The link between a follower and the leader, and the control messages of `consensus`, have handwritten positional codecs. A later field
is appended, and a decoder tests for remaining bytes. The plan was to replace them with protobuf. One caller also identified three
remote errors by comparing their texts with its own messages.

## Options

A rolling upgrade from 637b8e9 and from 26026d2 must work. Both read and write only the positional forms.

| Option | Result |
|---|---|
| Protobuf under a new service name, selected by the peer's version | Two codecs for each message, and the old one is still needed in full. Rejected. |
| The positional form, followed by a protobuf message for later fields | Two codecs within each message. A response with a description cannot take a suffix, because 637b8e9 reads the rest as parameter types. Rejected. |
| Protobuf only | A follower of one release could not forward to a leader of the other, nor count its reports. Rejected. |
| Keep the forms, and pin them | Chosen. |

Nothing was measured, since compatibility decided. Protobuf becomes possible in the first release that a cluster cannot reach by a
rolling upgrade from a positional one. New services use JSON, whose fields have names.

`TestLinkMessagesKeepTheirReleasedEncoding` compares a request and a response with the bytes that the encoder of 637b8e9 wrote for them.

## Error codes

The first idea was to use MySQL's error number, which starts each text. That is wrong: a deadlock and a leader change are both 1213,
and the follower must repeat only the latter. A new `code` field would need the comparison of texts as its fallback for an older leader.

So the three texts of 637b8e9 are now constants of the protocol. The leader maps its error to one with `errors.Is`, and the follower
looks it up. A reworded or wrapped error no longer turns into a leader change.

The remaining comparisons of error texts concern other programs, which have no code for the case: MySQL's 1290 for `read_only`, its
syntax error inside error 3676, the Go driver's bad connection, and Pebble's size mismatch.
