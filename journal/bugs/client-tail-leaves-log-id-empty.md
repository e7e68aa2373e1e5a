# `Client.LogID` could be empty while `Tail` was delivering records

**Status: fixed.**

**How it showed.** A third of new clients had no log id in their first call of `visit`. A reader that stored it would later accept a salvaged log.

**Cause.** `Tail` reads through a second client, which chose its log by itself, perhaps before the first client had connected.

**Fix.** `Tail` waits until the first client has a log, and holds its reader to that log.

**Test.** `TestTheLogIDIsKnownBeforeTailDeliversARecord`. **Cost.** A new client's first `Tail` dials twice in a row, where it did so in parallel.
