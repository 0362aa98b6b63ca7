# A replaced root password read a cut-off node

- **Found by:** An independent model's test.
- **Symptom:** Root's old password logged in on a node without a quorum, and read every table with `local` reads.
- **Cause:** Such reads were admitted on purpose, so that an operator can read a node without a quorum.
- **Fix:** They now also need the content of a file `access-token`, which the operator writes into the data directory. Whoever can do that can read the data anyway.
- **Siblings:** The rest of a running backup needs its random ID, which only a confirmed login gets. Two older scripts that read with an unconfirmed login now present the token.
- **Tests:** `replaced_root_password_reads_cut_off_node.py`.
- **Cost:** An emergency read through a new connection needs access to the machine.
