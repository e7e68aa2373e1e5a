"""Copies the log into PostgreSQL, exactly once: each page commits together with the cursor.

    feed.py ADDRESSES CERTS DATABASE_URL

Stop it at any moment, and start it again. Of two copies that run at once, the slower exits. It needs the
Python client, psycopg2, and a certificate named `read`.
"""

import json
import sys
from collections.abc import Iterable
from typing import Any, NamedTuple

import ledgerlog
import psycopg2
from google.protobuf.json_format import MessageToDict
from ledgerlog.v1 import ledger_pb2 as pb
from psycopg2.extras import execute_values

SCHEMA = """
CREATE TABLE IF NOT EXISTS feed_cursor (single boolean PRIMARY KEY DEFAULT true CHECK (single), log_id text NOT NULL, next bigint NOT NULL);
INSERT INTO feed_cursor VALUES (true, '', 1) ON CONFLICT DO NOTHING;
-- A memo may hold the character zero, which jsonb refuses.
CREATE TABLE IF NOT EXISTS records (position bigint PRIMARY KEY, time timestamptz NOT NULL, record json NOT NULL);
CREATE TABLE IF NOT EXISTS movements (
    position bigint, leg int, debit text NOT NULL, credit text NOT NULL, amount bigint NOT NULL, PRIMARY KEY (position, leg));
CREATE OR REPLACE VIEW balances AS SELECT account, sum(amount) AS balance
    FROM (SELECT credit AS account, amount FROM movements UNION ALL SELECT debit, -amount FROM movements) AS changes GROUP BY account;
"""


class Cursor(NamedTuple):
    log_id: str
    next: int  # the first position that the database lacks


def moved(record: pb.Record) -> Iterable[pb.Leg | pb.TransferRequest]:
    """Returns the money that a record has moved."""
    operation = record.operation
    if record.outcome != pb.OUTCOME_APPLIED:
        return []
    if record.HasField("moved"):  # an adjustment, or a guarded transaction
        return record.moved.legs
    if operation.HasField("transfer"):
        return [operation.transfer]
    if operation.HasField("transaction") and not operation.transaction.HasField("hold"):
        return operation.transaction.legs
    return record.hold_legs if operation.resolve.action == pb.Resolve.ACTION_POST else []


def move_cursor(sql: Any, old: Cursor, new: Cursor) -> Cursor:
    """Is a compare-and-set, which also locks other feeds out until the transaction ends."""
    sql.execute("UPDATE feed_cursor SET log_id = %s, next = %s WHERE log_id = %s AND next = %s", new + old)
    if sql.rowcount != 1:
        sys.exit("another feed has moved the cursor")
    return new


def store(sql: Any, records: Iterable[pb.Record]) -> None:
    rows = [(r.position, r.time.ToJsonString(), json.dumps(MessageToDict(r))) for r in records]
    legs = [(r.position, i, leg.debit, leg.credit, leg.amount) for r in records for i, leg in enumerate(moved(r))]
    execute_values(sql, "INSERT INTO records VALUES %s", rows, page_size=1000)
    execute_values(sql, "INSERT INTO movements VALUES %s", legs, page_size=1000)


def feed(ledger: ledgerlog.Client, database: Any) -> None:
    sql = database.cursor()
    with database:  # a transaction
        sql.execute(SCHEMA + "SELECT log_id, next FROM feed_cursor")
        cursor = Cursor(*sql.fetchone())
    while True:
        try:
            for page in ledger.tail(cursor.next, cursor.log_id):
                if page.records:
                    with database:
                        cursor = move_cursor(sql, cursor, Cursor(page.log_id, page.next))
                        store(sql, page.records)
        except ledgerlog.WrongLog as error:
            if not error.failure.HasField("shared_through"):
                raise  # this is another cluster, or one that knows nothing of the log that was read
            shared = error.failure.shared_through
            with database:  # the log was restored, so later positions now hold other operations
                cursor = move_cursor(sql, cursor, Cursor(error.failure.log_id, min(cursor.next, shared + 1)))
                sql.execute("DELETE FROM records WHERE position > %s; DELETE FROM movements WHERE position > %s", (shared, shared))
            print(f"The log was restored as {cursor.log_id}. Rewound to position {shared}.", flush=True)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    feed(ledgerlog.Client(sys.argv[1], sys.argv[2], name="read"), psycopg2.connect(sys.argv[3]))
