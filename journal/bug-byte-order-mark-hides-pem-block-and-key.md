# A byte order mark hid a PEM block or a key

**Found by** an independent model's test (`byte_order_mark_hides_pem_block_and_key.py`).

**Showed.** `--tls-ca`, `ssl-ca`, node certificates and `--encryption-key-file` rejected files that an editor on Windows had saved, and a bundle lost its first certificate.

**Cause.** Five places read those files themselves.

**Fix.** `secret.ReadPEM` removes byte order marks and NUL bytes, also between concatenated files, and names UTF-16 as a cause. The key file uses `secret.Read`.

**What failed.** The first fix used the reader of passwords, which rejects a NUL byte. MySQL's own `ca.pem` ends with one, so `TestInProcess/TLS` failed (K118).

**Tests.** The script, and `TestPEMFilesMayHaveByteOrderMarkCRLFAndFinalNUL`. **Cost.** None.
