# `--as` was ignored beside `--address`, so a party's command ran as an admin's

**Status: fixed.**

**How it showed.** Following the manual on a `dev` cluster, `transfer bank bob 1 --as first-bank --address REPLICA` debited an account that the party did not own. A party's retry with that flag would also have paid again, because an admin has another space of ids. Only a replica that takes plain text allowed this.

**Cause.** With `--address` and no `--config`, the command read no cluster file. It so had no directory of certificates, dropped `--as` without a word, and spoke plain text.

**Fix.** `--as` always selects a certificate. The command finds it through the default cluster file, or fails. `--as` is refused beside `--allow-plaintext`.

The same walk through the manual found these, which are fixed too:

- `status` said that a front served although the log did not allow it. It now asks the front's `/readyz`.
- `status` ended with "the cluster is not taking writes" when every replica had only refused its certificate.
- `fronts allow` kept the space in `--writers 'a, b'`, and took the role `party-7` for a name. Neither grant matched anybody.
- `account list --party 0` listed every account.
- `import --ignore memo` imported the memos, because only unknown columns could be ignored. A file whose lines end with a carriage return alone was blamed for its headings. `--zone` needed the system's time zones, which the container image lacks.

**Test.** `fronts.txtar`, in `cmd/ledgerlog/testdata`, and `TestAnIgnoredColumnIsNotRead`. The time zones have no test.

**Cost.** A script that gives `--as` and means plain text must leave the flag out.
