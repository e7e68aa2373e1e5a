# A malformed authority in `ca.crt` was dropped silently

**Status: fixed.**

**How it showed.** While the authority was being replaced, the pasted copy of the new one was indented. The replica logged a reload, and then refused every certificate of the new authority.

**Cause.** `pem.Decode`, `AppendCertsFromPEM` and `tls.X509KeyPair` all pass over what they cannot read.

**Fix.** One parser reads every file of certificates, in replicas, clients and commands. Between the blocks that decode, it refuses any remnant of a certificate, and names the line. It also refuses a block that does not parse, and a certificate in another container. Comments, keys and certificates that are commented out with `#` may stay. A running process keeps its old files, and says why.

We did not mend indentation by guessing. That would cover one of the twelve ways to spoil a file that the test lists.

**Tests.** `TestNoSpoiltCertificateIsPassedOver` and `TestCommentsAndKeysMayStandBetweenCertificates`.

**Cost.** A process no longer starts on such a file.
