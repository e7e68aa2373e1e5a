# History that was under a second old expired, although the last ten seconds are promised

**Status: fixed.**

**How it showed.** An independent check of storage posted a hold, and then sent more than `retain_size` of transfers. At once `ReadLog` called the record expired, `GetHold` found nothing, and a void got `UNKNOWN_HOLD`.

**Cause.** The ten seconds delayed only thinning. So the records stayed on disk and answered retries, but every other read stopped at the oldest retained position.

**Fix.** From cluster version 6, no segment expires before it is old enough to be thinned. That takes no more disk.

**Test.** `TestTheLastTenSecondsNeverExpire`, for both limits.

**Cost.** A `retain_age` of under ten seconds acts as ten seconds.
