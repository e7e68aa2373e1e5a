# The Java client throws on an IPv6 address

**Status: open.**

**Found by.** An independent check of a5bef346 for faults that other projects' clients have had.

**How it showed.** `Client.connect` with `[::1]:7400` threw `IllegalArgumentException`. So did a host with an underscore, and a key that is not in PKCS #8. Python accepts all three.

**Cause.** `Replicas.connect` appends the address to `dns:///`, but brackets in a URI's path must be escaped.

**Possible fix.** None has been tried. Build the target with `java.net.URI`.

**Test.** `TestTheJavaClientAcceptsAnIPv6Address`, in clients/open_thin_bugs_test.go, is expected to fail. It needs `clients/run`. It covers only IPv6.
