# `member check` dialed an empty address

Found by an independent model's review.

An added member has no SQL address until it joins, and the driver replaces an empty address with its default, to which it would have offered root's password. This was found and fixed by reading, and never run. Such a member is now reported as not checked, and `sqlclient.Endpoint` dials no empty address.

**Test.** `TestMemberWithoutAnSQLAddressIsNotDialed`.
