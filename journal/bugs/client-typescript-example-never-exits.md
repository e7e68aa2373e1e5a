# With its first replica frozen, the TypeScript example pays through another replica, prints its result, and then never exits

**Status: fixed.**

**How it showed.** The example printed its result, and then stayed for as long as the replica was frozen.

**Cause.** A connection that is still in its TLS handshake keeps Node.js alive.

**Fix.** The example exits once its output is written.

**Test.** `examples/run` runs the example with replica 0 frozen.

**Cost.** That step takes about half a minute.
