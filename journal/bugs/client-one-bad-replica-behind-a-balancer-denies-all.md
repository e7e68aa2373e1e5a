# Behind a load balancer, the Go client failed calls as denied if one replica refused its certificate

**Status: fixed.**

**How it showed.** An independent check of the clients left an old `ca.crt` on one replica of five. Through a load balancer, 6 of 30 transfers failed at once with "access denied", and `tail --follow` exited. With the five addresses, nothing failed.

**Cause.** `Balancer.PermanentError` gives up once every address has refused a handshake. With one address, one dial is enough.

**Fix.** An address that may be a load balancer's counts as rejecting the client only after twelve rejected dials, with none accepted between them. That covers an untrusted or expired replica, and one of another log, too.

**Test.** `TestAClientBehindALoadBalancerOutlastsOneRefusedHandshake`.

**Cost.** With fewer than three addresses, a wrong certificate or log id is reported after twelve handshakes and 0.2 s.

**A gap in the first fix.** An independent check of the fix found that a dial to a dead replica began the count again, so that a rejection never arrived (`TestARejectionArrivesThroughALoadBalancerWithADeadReplica`).
