# A statement over wide transactions that had no posting lists could scan 256 times its limit

**Status: fixed.**

**Who found it.** It was a known limit of statements.

**How it showed.** In a test, one step of a statement read 1.6 million legs, which is three steps' work. A step could have read 134 million, and a whole statement 17 billion.

**Cause.** The limits on a step and on a statement both counted records. A transaction has up to 256 legs.

**Fix.** A scan counts records and legs as it goes. It ends its step at the step's limit. At the statement's limit it gives the usual error, which sends the client to another replica.

**Test.** `TestTheLegsOfUnlistedRecordsCountAsWork`.

**Cost.** Only a scan can count legs, so such a statement is refused after its two seconds of work, and not at once. The sums over archived segments that have no list still count records.
