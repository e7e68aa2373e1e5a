# With one lost origin, a restore silently took an earlier log

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** The bucket lost only the present log's object in `logs/`. `restore --to latest` succeeded without that log's 500 payments and its revocation.

**Cause.** Commands found logs only by their origins.

**Fix.** They also list the logs' directories. If one has no origin and is no log's predecessor, they stop and name that object. With `--log` they warn and go on.

**Test.** `TestTheLostOriginOfALaterLogIsNamed`, in `internal/replica/archiver`.

**Cost.** About two more requests for each log.
