# Every request to a bucket has an idle timeout

**Status: current.**

## The problem

A hung mount held a replica's archive lane for good, and one stalled response hung a restore. Some callers had deadlines, the commands had none, and a directory obeyed neither.

## The decision

`bucket.Open` guarantees that a request ends with its context, or after 20 s without data. That is the limit which the primary already applied to a task.
One wrapper makes a directory obey contexts. Another cancels the context of a stalled request, for either kind of bucket.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| The limit | Time without data | A deadline for each request: a blob may be a gigabyte, and a link slow. A deadline on the connection: it does nothing for a directory. |
| Calls that never return | Abandon them, and count them for each directory | A fixed pool of threads: the hung directory would take them all from the next. A count in each opened bucket: a replica opens its bucket again after every failure. |
| A stalled upload | Fail | Sending it again: the primary already repeats the batch, on other replicas. |

An abandoned write may take effect much later. A paused replica could always do that, and every object is a function of the log.
