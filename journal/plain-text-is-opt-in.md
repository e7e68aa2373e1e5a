# Plain text is off unless it is asked for

**Status: current.**

## The problem

By default, a client port that was bound to loopback took plain text, and every such caller was an admin. The docs suggested binding to
loopback behind a proxy. An independent review did both, and moved money and changed retention from another address with no certificate.
The replica's log never mentioned plain text.

Our test checked the rule as it was written, by bound address. No test put a proxy in front, and the operator's script turned plain text off.

## The options

| Option | Verdict |
|---|---|
| Look at the caller's address | A local proxy makes every caller look local. |
| Keep the default, but also require the listed address to be a loopback one | It stops the documented case. It misses a proxy or a tunnel that the file does not mention. |
| Give plain text only the read role | The first steps with curl need to write, and balances are secret too. |
| Off by default | Chosen, with the second option applied to `"loopback"`. `ledgerlog dev` writes that into its own file. |

## Web pages

A page in the developer's browser can reach `ledgerlog dev`. A cross-site POST of JSON needs a preflight, which we never grant. But a page
that rebinds its own DNS name to 127.0.0.1 counts as the same origin, and nothing looked at the `Host` header. Go's `http.CrossOriginProtection`
does not stop that either, since it trusts `Host`. So plain text must now name a loopback host, and may come from no other origin.
`ledgerlog status --serve` has the same check. The tests send the headers that a browser would; no real browser was used.
