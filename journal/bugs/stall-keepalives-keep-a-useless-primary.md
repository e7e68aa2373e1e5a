# A primary whose followers answered only its keepalives stayed for ten seconds, and committed nothing

**Status: fixed.** Found by the simulator. 862f73da has the bug too.

**How it showed.** The primary's stream was lost on the way out, and frames of over 200 bytes, which include beacons, on the way in. With default timeouts writes failed for 10.4 s, although all the other members were sound.
In the seed that found the bug, the same replica was then elected again, since it had the longest log.

**Cause.** A primary hands over if most of its live followers are not served. A follower was live if its beacons arrived, or if it answered the stream. Here none did either, so the primary saw no unserved follower.
But their answers to keepalives gave it a quorum, for the 25 election timeouts that keepalives may last.

**Fix.** A follower that answers keepalives is live (`Delivery.Unheard`). So the primary resigns, and stands last in the election. Writes fail for 1.5 s. No message changes.

**Test.** `TestAPrimaryWhoseQuorumAnswersOnlyKeepalivesIsReplaced`.

**Cost.** None known.
