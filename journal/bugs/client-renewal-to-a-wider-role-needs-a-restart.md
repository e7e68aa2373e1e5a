# A connected Go client stayed denied after a renewal gave it a wider role

**Status: fixed.** Found by an independent check of the Go client. It remained of [a bug in reloading certificates](client-renewal-with-another-role-is-ignored.md).

**How it showed.** A connected client with the read role got a renewal with the write role. Its transfers still failed with `ErrDenied`, for as long as its connection lasted. Nothing was lost, and a new `Client` with the same `tls.Config` paid.

**Cause.** A client presents its certificate only in a handshake, but took every denial for final, and kept the connection.

**Fix.** Each connection records the role that it presented. After a denial the client asks its `tls.Config` what a new handshake would present. If that role is wider, the connection is outdated, and the denied call is made again on another.

- An outdated link takes no new writes, and is dropped once no write is in flight on it or on the spare. Reads go on until then, and are simply sent again. A spare is found out in the same way, by its first denial.
- An admin call closes the pool's idle connections, and asks again.
- Readers need only the least role, and each opens its own connection.

To drop the link at once was tried: four writes in flight came back as duplicates. Roles are compared, not certificates, so a renewal with the same or a narrower role costs no handshake, and a callback that makes a new certificate each time can't cause a loop.

**Test.** `TestAConnectedClientGainsTheRoleOfItsRenewal` and the other tests in `client/renewal_test.go`, which cover writes in flight, the spare, admin calls, and a replica that hangs meanwhile.

**Cost.** Once for each such renewal, new writes wait for the writes in flight, and all calls wait for a handshake. On five local replicas, with 64 writers on the client, the call that needed the new role took 10 to 26 ms in five runs, and none of 198,000 transfers failed or came back as a duplicate. If the replicas refuse the new certificate, the client has given up a connection that worked, as it would at any failover. A program that adds a `ClientSessionCache` to its configuration resumes its old session, and so keeps the old role.
