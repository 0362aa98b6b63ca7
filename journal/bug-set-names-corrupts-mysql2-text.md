# After SET NAMES, mysql2 3.11 keeps its old encoding

Open. Found by an independent model's test.

That version learns `character_set_client` only from the session state in an OK packet, which a node does not send. After `SET NAMES latin1` it stores doubly encoded text. Version 3.27 is not affected.

Reporting only this variable was rejected without a trial. The handshake would have to offer `CLIENT_SESSION_TRACK` to every client, and a driver that sees it may rely on reports of the database and of any variable that it lists, also through forwarding and the proxy. That is a new feature, and half of it risks wrong answers for more clients.

**Test.** `test/repro/open/loss/set_names_corrupts_mysql2_text.py`.
