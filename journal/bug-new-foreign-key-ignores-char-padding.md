# ADD FOREIGN KEY ignored the padding of CHAR

Script: `new_foreign_key_ignores_char_padding`, from an independent model's test.

**Cause.** The check of existing rows built its own index prefixes, without InnoDB's rule for a `CHAR` and a `VARCHAR` under a NO PAD collation.

**Fix.** It uses `rowcodec.NewKeySearch`, as writes do, for the parents of a row and for the children of a parent that is removed meanwhile. **Cost.** Such a key reads each parent's row.
