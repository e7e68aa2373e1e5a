# A script failed now and then, because it took a sleep for the age of the log

**Status: fixed.**

**How it showed.** With its replicas paused at random for about a second, `TestScripts/operate` failed once in 20 runs. After a sleep of 3 s, a limit of 1 s would have deleted three operations, and not all four.
In further such runs, `set rebuild-max-rate` was twice told by one replica to "try again shortly", and once no replica answered a command within its timeout of 1 s.

**Cause.** The test was wrong. [The log ages only while it has a primary](../../docs/guarantees.md#clocks), and a follower that misses its primary falls back to the age in the last entry. One pause of the primary was enough.
A replica that is not sure of the latest revocations also rightly takes no orders.

**Fix.** The script waits for the same output and exit status, in place of the sleep. It repeats the change of rate, as the error says to, and repeats the hurried command until a replica has answered it. Each is repeated only for those errors, and any other result fails the script at once.

**Test.** That script.

**Cost.** None.
