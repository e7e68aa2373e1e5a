# A command that could not print its receipt said to retry with the same id, and did not name the id

**Status: fixed.**

**How it showed.** With its output on a full disk, `ledgerlog transfer` committed under an id of its own choosing, and exited with 3. Repeating the command paid twice.

**Cause.** Of the two paths to exit code 3, only one added the id. A closed pipe was worse, since its signal killed the command after the commit.

**Fix.** Both paths now share the message that names the id, and the command ignores `SIGPIPE`.

**Test.** `cmd/ledgerlog/testdata/answers.txtar`, for the full disk. **Cost.** None.

**What remains.** A command that is killed tells nobody its id. A script should choose the id, and store it first.
