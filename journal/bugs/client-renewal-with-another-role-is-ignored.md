# A Go client silently ignored a renewed certificate with another role

**Status: fixed.** Found by an independent check of the Go client.

**How it showed.** By reading, and then in a test: the client went on presenting its old certificate, which `certs revoke --keep-latest` revokes.

**Cause.** A reload refused any change of identity, which only a replica needs to refuse.

**Fix.** A client takes any valid client certificate of its cluster from its files, as it would after a restart.

**Test.** `TestARenewalMayChangeAClientButNotAReplica`, in `internal/server/pki`.

**Cost.** Another client's files, copied there by mistake, take effect without a restart.
