# A replica that missed a second revocation refused its peers' valid certificates

**Status: fixed.**

**Found by** an independent check of changes of members and keys.

**How it showed.** The keys of four replicas were replaced twice, and the fifth replica was down the second time. It then called the new certificates revoked, and never recovered. After a power cut the whole cluster awaited it.

**Cause.** Its list demanded the first token, and the new certificates held only the second. The newer list could come only from the peers that it refused.

**Fix.** From cluster version 6, a name's next token is its last token with ten random characters added. A list demands only the last ten characters of its own token. So an older list accepts a newer certificate, and no list accepts an older one.

We did not number the tokens: after an `unrevoke` or a restore, an old certificate could have the higher number. Nor did we keep every token in `NAME.token`, which would not help another directory or authority.

A token keeps eight parts, and `unrevoke` forgets them. So [a replica's certificate also keeps the earlier parts](core-replica-that-missed-eight-revocations-is-locked-out.md).

**Test.** `TestAReplicaThatMissedASecondRevocationAcceptsTheNewKeys` and `TestAListAcceptsTheTokensOfLaterRevocationsButNotOfEarlierOnes`.

**Cost.** A token grows by ten characters with each revocation of its name, up to eighty.
