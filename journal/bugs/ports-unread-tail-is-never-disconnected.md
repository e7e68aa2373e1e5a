# A `Tail` whose client had stopped reading was never ended

**Status: fixed.**

**How it showed.** After 45 s, such a call still held one of the 1,024 places for readers of the log. The API promises to end it after 30 s.

**Cause.** `Tail` was exempt from the deadline of a whole call, since it may run for ever, and it set no deadline for each page.

**Fix.** [One function sends every handler's response](ports-grpc-web-trailers-escape-quota.md), and allows 30 s for each 64 KiB. No deadline runs while a stream has nothing to send.

**Test.** `TestAnUnreadTailIsEnded` in `internal/front/api`.

**Cost.** A reader that pauses for over 30 s with its buffers full must call `Tail` again, from its last position.
