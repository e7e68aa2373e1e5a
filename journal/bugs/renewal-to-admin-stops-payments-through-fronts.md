# A renewal from write to admin stopped a Go client's payments through fronts

**Status: fixed.** Found by an independent check of restores and imports. It was caused by 9a7ab9f5, [the fix for a blocked debit](client-renewal-to-admin-still-declines-a-blocked-debit.md).

**How it showed.** Within two seconds of the renewal, every payment was denied.

**Cause.** The client gave up a working link once a connection with the admin role was ready. A front accepts an admin's connection, but none of its writes. Before 9a7ab9f5, each new connection had the same fault.

**Fix.** A writer's link to a front is never outdated. New batch streams to fronts present the last write certificate, until it expires or a front refuses it. Replicas and administrative calls get the renewal.

**Test.** `TestARenewalToAdminStopsNoPaymentThroughFronts` and `TestARenewalToAdminReadsThroughFrontsOnceTheOldCertificateIsRevoked` in `internal/front`.

**Cost.** Through a front, the client still writes as a writer, so its debit of a blocked account is declined. A program that restarts has only the admin's certificate, and must write to replicas, as any admin must.
