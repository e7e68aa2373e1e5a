# Without its signatures and its only retained descriptor, a log refused its own archive

**Status: fixed.** Found by an independent check of [an earlier fix](archive-lost-signature-and-damaged-descriptor-lock-the-owner-out.md).

**How it showed.** A quiet log's bucket had lost `signatures/`, and the descriptor of the only retained segment. `archive repair`, every backup and reads of intact old history failed, and blamed another branch.

**Cause.** The log found no signature, no anchor and nothing retained to compare. It did not consult the signatures within the surviving descriptors.

**Fix.** Where `signatures/` is empty and the anchor is lost, the bucket is the log's if its last intact descriptor has one of the log's signatures. Branches never meet again, so all earlier segments are the log's too.
A descriptor from before cluster version 6 has no signature. If that is the last, nothing tells the bucket from a copy's, and the bucket is refused.

**Test.** `TestALogKnowsItsBucketByTheSignatureOfAnExpiredSegment`. `TestACopysBucketIsStillRefusedWithoutItsSignaturesAndLastDescriptor` guards the other side.

**Cost.** In that state only, each check of the bucket lists all descriptors and reads the last, until the next batch signs the bucket.
