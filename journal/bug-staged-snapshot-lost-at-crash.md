# A crash during the install discarded a staged snapshot

Found by an independent model's test.

The manifest was removed and the source released before the install, which only links the files. Both now follow it. A delta still starts again after a crash in that window, because its patches modify the staged files.

**Test.** `TestInterruptedInstallKeepsTheStagedFiles`.
