package streamcodec

// DoubtVersion is the value of "understands" from which a client knows the outcome "id in doubt".
const DoubtVersion = 7

// These tell a person what to do about an id that may have run. Replicas and the client say it in the same words.
const (
	// ExpiredAdvice is for an id that is dated in expired history.
	ExpiredAdvice = "the operation will never run, but it may have run; do not retry it, and pay with a new id only if " +
		"a look-up in the archive or your own records show that it did not"
	// DoubtAdvice is for an id that the cluster may have forgotten, in a write or a look-up.
	DoubtAdvice = "the operation may have run. Give `after`, a position that the log had reached before the id was first sent. " +
		"If there is none, or it is too old, pay again only if your own records show that the operation did not run"
)
