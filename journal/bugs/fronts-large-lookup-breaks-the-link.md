# A valid look-up of wide adjustments was never answered through a front or the Go client

**Status: fixed.** Found by an independent check of fronts.

**How it showed.** 1,024 adjustments of a hold with 256 legs made a response of 18 MB. The reader refused the frame, dropped its link, and asked the next replica. A front dropped the link that carries every certificate's writes.

**Cause.** `MaxResponseBytes` was a round 16 MiB, from before an adjustment's record had its hold's legs twice.

**Fix.** The bound is computed from `MaxIDs` and the largest packed record. Answering in parts would have changed the protocol, for a record that cluster version 8 makes rare.

**Tests.** `TestTheLargestLookupFitsItsFrameAndTheQuota` in `internal/front/api`. At cluster version 8, the script that first showed the bug gets small records, and `INVALID` for its `understands`. With `understands` 8 and a capture of every leg, it fails on a5bef346 and passes now.

**Cost.** A client may have to buffer a frame of about 35 MB, which delays the other answers on its link. On a busy machine, a front changed its replica ten times during three such look-ups. All three were answered, and no other call failed, but one took 1.7 s.
