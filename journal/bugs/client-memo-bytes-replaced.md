# `ledgerlog transfer --memo` replaced bytes that were not UTF-8

**Status: fixed.**

**How it showed.** A memo in Latin-1 was committed with U+FFFD in it. A different memo with the same id was then called a duplicate.

**Cause.** The flag parser passes strings through JSON. Our scripts used only ASCII.

**Fix.** The flag has a type of its own, which takes the argument's bytes as they are.

**Test.** `cmd/ledgerlog/testdata/answers.txtar`. **Cost.** None.
