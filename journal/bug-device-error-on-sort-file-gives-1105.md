# An I/O error on a sort file gave error 1105

A reviewing model's lead. A corrupt temporary file rolled the transaction back with the documented 1213, but `EIO` and `EROFS` had no error number. Both now get the same treatment.

**Test.** `TestDeviceErrorOnATemporaryFileRollsTheTransactionBack`. **Cost.** None.
