# A Go client whose only address is a load balancer stays for ever with a replica that is not ready, and all its calls fail although a new connection would work

**Status: open.**

**How it showed.** The replica behind the connection begins to recover. Every call fails for ten minutes, while a new client commits at once.

**Cause.** The dialer assumes that an address always leads to the same replica, so it never dials again an address whose replica says that it is not
ready.

**Fix.** None has been tried yet. Dial the same address again when no other is ready.

**Test.** `TestAClientBehindALoadBalancerLeavesAReplicaThatIsNotReady` in `client`, which is expected to fail: `scripts/known-bugs -v
client-sticks-behind-a-load-balancer`.
