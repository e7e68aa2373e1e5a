# Python's grpcio takes minutes to reconnect, unless a call waits for the connection

**Status: fixed.** The manual's advice works. The fault is in grpcio, and the product is unchanged.

**How it showed.** [A check of the client port](../checks/check-of-payments-and-the-client-port.md) saw nine TLS channels of grpcio 1.51 fail for over a minute after all replicas had restarted.

**Cause.** A call without `wait_for_ready` fails at once while its channel is down. With no call pending, grpcio polls its sockets only every 5 s, so its handshakes outlast its own limit of 20 s.

**Evidence.** Nine channels each repeated a call every 0.1 s, while their servers were killed and came back in 2 to 3 s. Each row is one run.

| Servers | Client | All channels were served after |
|---|---|---|
| ledgerlog | Default | None within 100 s |
| ledgerlog, built to allow a handshake 600 s in place of 10 s | Default | None within 100 s |
| grpcio's own | Default | None within 100 s |
| ledgerlog | `GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS=50` | 3.0 s |
| ledgerlog | `wait_for_ready=True` | 2.9 s |

**Fix.** [The manual](../../docs/api.md) and the Python example already use `wait_for_ready`.

**Test.** None, since no code of ours is at fault.

**Cost.** None.
