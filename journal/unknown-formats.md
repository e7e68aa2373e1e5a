# Intact data that this release cannot read stops the process, and is never treated as damage

**Status: current.**

## The problem

An independent review wrote a log of nine entries, the fourth of which had a kind that the release did not know. The log opened with no error, three entries and its history.
The decoder had one error for a bad checksum and for an unknown kind, and replay skips damage and then cuts the log there. So putting an older binary back on three machines
would have dropped acknowledged entries from three disks that still claimed to have history.

We looked for the same confusion elsewhere.

| Where | Before | Now |
|---|---|---|
| An entry in the log | Cut off, with all that follows | The process does not start |
| An entry from the primary | The message was dropped, with a warning | The process stops |
| An entry copied in a rebuild | The donor was blamed, and another was asked | The process stops |
| The log's control file | It had no format number, and its checksum covered exactly today's fields. A longer layout would read as "no history, no stored view". | It has a format number, and the checksum covers a whole sector |
| A segment's record of an unknown kind | Marked damaged, and fetched again, to no end | An error that is not damage |
| An operation, settings or a manifest | Already fatal | The same, with the common error |
| A bookmark or an index file | Discarded | The same: they are hints, and can be made again |

## Why our tests missed it

Every test ran one release, and every disk fault broke a checksum. Nothing ever made data that was intact and unreadable.

## The decision

There is one error, `wire.ErrUnknownFormat`, and one rule: **the checksum decides**. What fails its checksum is damage. What passes and can't be decoded is an unknown format, whatever the reason.

The data directory's label has a format number too, and we could have relied on that alone. But it protects only against a release that remembers to raise it in time, and says nothing of messages.

Three details took care.

- A client's memo can hold bytes that look like a frame. The log now checks a frame's seal *before* it decodes the entry. Otherwise a client could plant an unknown kind that stops the replica at its next start.
- Opening the id index deletes files that it can't use, and those take long to make again. It used to run beside the reading of the log. Now it runs after, so that a refused start changes no file.
  Both still run beside the loading of the accounts. We did not measure what this adds to a large replica's start: at most, the time to read the log since the last checkpoint.
- A follower does not decode the operations in an entry before it acknowledges it, because that would slow every commit. It stores the entry, and stops when it comes to execute it. The entry stays in its log.

The simulator's fault "downgrade" copies a disk at a random moment, appends an entry of an unknown kind, and starts the release on the copy. It must refuse, and leave every file as it was.
