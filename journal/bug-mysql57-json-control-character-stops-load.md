# U+001F stopped a load from MySQL 5.7

Found by an independent model's test.

That version prints it, and the line breaks of base64, unescaped. The decoder now escapes both.

**Test.** `TestLargeDocumentsKeepTheirTypes`.
