package streamcodec

// ExpiredAdvice tells a person what an expired id means. Replicas and the client say it in the same words.
const ExpiredAdvice = "the operation will never run, but it may have run; do not retry it, and pay with a new id only if a look-up in the archive or your own records show that it did not"
