# A payment was recorded under another certificate's name if the two names shared 127 bytes

**Status: fixed.**

**Found by** an independent check of payments.

**How it showed.** Three certificates whose names began with the same 127 letters each paid once. `lookup` named the shortest as the writer of all three.

**Cause.** A record has room for 127 bytes, and the rest was cut off. Bytes that are not UTF-8 were likewise all replaced by one character.

**Fix.** Such a name is recorded as its first 94 bytes, a slash, and 128 bits of its SHA-256 in hexadecimal. `ledgerlog certs` allows no slash in a name. Refusing these names would have stopped certificates that pay today.

**Test.** `TestNoTwoNamesAreRecordedAsOneWriter`.

**Cost.** The old and the new records of such a certificate show different names.
