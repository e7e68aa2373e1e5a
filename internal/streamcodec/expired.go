package streamcodec

// These tell a person what an expired id means. Replicas and the client say it in the same words.
const (
	// ExpiredAdvice is for an id that is dated in expired history.
	ExpiredAdvice = mayHaveRun + "a look-up in the archive or your own records show that it did not"
	// ForgottenAdvice is for a write whose `after` is too old.
	ForgottenAdvice = mayHaveRun + "your own records show that it did not: a look-up misses a forgotten id even if it ran"
	// LookupAdvice is for a look-up that cannot tell whether an id ran. A forgotten id may even run again.
	LookupAdvice = "the operation may have run; pay again only if your own records show that it did not, " +
		"or a look-up whose `after` is a position from before the id was first sent"

	mayHaveRun = "the operation will never run, but it may have run; do not retry it, and pay with a new id only if "
)
