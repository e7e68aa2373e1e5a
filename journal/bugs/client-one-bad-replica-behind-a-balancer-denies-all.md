# Behind a load balancer, the Go client fails calls as denied if one replica refuses its certificate

**Status: open.**

**How it showed.** An independent check of the clients left an old `ca.crt` on one replica of five. Through a load balancer, 6 of 30 transfers failed at once with "access denied", and `tail --follow` exited. With the five addresses, nothing failed.

**Cause.** `Balancer.PermanentError` gives up once every address has refused a handshake. With one address, one dial is enough.

**Fix to try.** Behind a load balancer, give up only after several refusals in a row.

**Test.** `TestAClientBehindALoadBalancerOutlastsOneRefusedHandshake`, in `client`, is marked as expected to fail.

**Cost.** None yet.
