# A replicated setting limits the number of accounts

**Status: partly superseded.** An entry no longer sets either the limit or the other settings:
[it holds the whole next version](settings-compare-and-set.md). The first format of the settings is no longer read.

All accounts are in memory, so a client that opens too many could stop every replica. The limit `max_accounts` is a setting in the
log. An opening beyond the limit gets a recorded, final refusal.

## The problem

Every account is in every replica's memory, and none is ever closed. A writer with a bug could open a million a second, which is 66 MB.
All replicas would run out together, and again at each restart, since the log holds the openings.

## Options

None was measured; each of the first three fell to an argument.

- **Each replica refuses openings when it is short of memory.** Replicas would disagree, and openings already on their way would still commit.
- **A constant.** It is right for no machine, and an operator who reaches it has nothing to do.
- **Refuse in the log, but record nothing,** as for an id conflict. The id would stay free. But a late copy of the refused call could then open
  the account after the limit had been raised, though its caller had been told no.
- **A setting in the log, and a recorded refusal** (fa1c712). It is as deterministic and as final as any other outcome.

The price of the last is that an account's id is also its opening's. A refused id stays refused while history retains it, so the limit should
be raised before it is reached. There is an alert at four fifths.

## Details that mattered

- Retention is changed by writing all the settings again, from one replica's copy. With a second thing to change, a replica that lagged could have
  undone the other change, and so expired history. An entry therefore sets either the limit or the rest.
- Settings keep their first format until a limit is named, and none means 100 million. So the checkpoints of existing clusters don't change. An earlier
  release stops at an entry that names a limit, and says to upgrade. It knows nothing of the default, so upgrade all replicas before reaching that.
- The three bits for an outcome in a segment were all taken. This one has a spare bit of the tag to itself.
- History doesn't say what the limit was at each position, so `ledgerlog verify` checks only that such a refusal was of an opening of a new account.

The store's model and the simulator both change the limit at random, and a planted bug that forgets it at a restart was caught at seed 66. The lab never reaches the limit,
and its checker doesn't know the outcome.
