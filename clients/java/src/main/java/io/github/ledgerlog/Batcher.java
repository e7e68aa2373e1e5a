package io.github.ledgerlog;

import com.google.protobuf.InvalidProtocolBufferException;
import io.github.ledgerlog.v1.Failure;
import io.github.ledgerlog.v1.Operation;
import io.github.ledgerlog.v1.Reason;
import io.github.ledgerlog.v1.Receipt;
import io.github.ledgerlog.v1.SubmitRequest;
import io.github.ledgerlog.v1.SubmitResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Group commit: the writes that arrive during one call go into the next. It sends writes in their order,
 * with one batch in flight. Every write gets a receipt or an error.
 */
final class Batcher {
  /** The cluster version whose operations and outcomes this client knows. */
  static final int UNDERSTANDS = 8;

  private static final int MAX_BATCH = 4096;
  private static final int MAX_BATCH_BYTES = 256 << 10; // short ids triple in the server's encoding, which takes 1 MiB
  private static final int MAX_QUEUED = 100_000;

  private record Write(Operation operation, OptionalLong after, long deadlineNanos, CompletableFuture<Receipt> result) {}

  private final Replicas replicas;
  private final Duration timeout;
  private final ArrayDeque<Write> queue = new ArrayDeque<>(); // guarded by this
  private boolean closed; // guarded by this
  private final Thread thread = new Thread(this::run, "ledgerlog-batcher");
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private Failure lastFailure; // of the latest attempt; null if that one succeeded

  Batcher(Replicas replicas, Duration timeout) {
    this.replicas = replicas;
    this.timeout = timeout;
    thread.setDaemon(true);
    thread.start();
  }

  synchronized CompletableFuture<Receipt> submit(Operation operation, OptionalLong after) {
    if (closed) {
      throw new IllegalStateException("the client is closed");
    } else if (queue.size() >= MAX_QUEUED) {
      Failure full = overloaded(MAX_QUEUED + " writes are waiting in this client: await some before you submit more");
      return CompletableFuture.failedFuture(LedgerException.of(full, false));
    }
    var write = new Write(operation, after, System.nanoTime() + timeout.toNanos(), new CompletableFuture<>());
    queue.add(write);
    notifyAll();
    return write.result;
  }

  void checkMayWait() {
    if (Thread.currentThread() == thread) {
      throw new IllegalStateException("a future's callback must not wait for a write: use submit");
    }
  }

  void close() {
    checkMayWait();
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    ended.join();
  }

  private void run() {
    for (List<Write> batch = take(); !batch.isEmpty(); batch = take()) {
      try {
        send(batch, false);
      } catch (InvalidProtocolBufferException | RuntimeException e) {
        fail(batch, LedgerException.saying(e.toString()), true); // which leaves the writes that are settled
      }
    }
    ended.complete(null);
  }

  /** Waits for the next batch, whose writes have the same {@code after}. It is empty once the client is closed. */
  private synchronized List<Write> take() {
    while (queue.isEmpty() && !closed) {
      try {
        wait();
      } catch (InterruptedException e) {
        closed = true;
      }
    }
    List<Write> batch = new ArrayList<>();
    for (int bytes = 0; !queue.isEmpty() && batch.size() < MAX_BATCH && bytes < MAX_BATCH_BYTES; ) {
      if (!batch.isEmpty() && !queue.peek().after.equals(batch.get(0).after)) {
        break;
      }
      bytes += queue.peek().operation.getSerializedSize();
      batch.add(queue.remove());
    }
    return batch;
  }

  /** Settles a batch. inDoubt says that an earlier attempt may have committed. */
  private void send(List<Write> batch, boolean inDoubt) throws InvalidProtocolBufferException {
    for (int failures = 0; ; failures++) {
      batch = dropLate(batch, inDoubt);
      if (batch.isEmpty()) {
        return;
      }
      try {
        settle(batch, SubmitResponse.parseFrom(replicas.attempt("Submit", encode(batch), Replicas.ATTEMPT_TIME)));
        lastFailure = null;
        return;
      } catch (Replicas.AttemptFailed failed) {
        inDoubt |= failed.inDoubt();
        if (!failed.retryable()) {
          isolate(batch, failed.failure, inDoubt);
          return;
        }
        lastFailure = failed.failure;
        Replicas.backOff(failures);
      }
    }
  }

  private static byte[] encode(List<Write> batch) {
    SubmitRequest.Builder request = SubmitRequest.newBuilder().setAcceptsExpired(true).setUnderstands(UNDERSTANDS);
    batch.get(0).after.ifPresent(request::setAfter);
    batch.forEach(write -> request.addOperations(write.operation));
    return request.build().toByteArray();
  }

  private static void settle(List<Write> batch, SubmitResponse response) {
    if (response.getReceiptsCount() != batch.size()) {
      throw new IllegalStateException(response.getReceiptsCount() + " receipts came for " + batch.size() + " operations");
    }
    for (int i = 0; i < batch.size(); i++) {
      LedgerException error = LedgerException.in(response.getReceipts(i));
      if (error == null) {
        batch.get(i).result.complete(response.getReceipts(i));
      } else {
        batch.get(i).result.completeExceptionally(error);
      }
    }
  }

  /** Fails the writes whose deadlines have passed, which are the first of a batch, and returns the others. */
  private List<Write> dropLate(List<Write> batch, boolean inDoubt) {
    int late = 0;
    for (long now = System.nanoTime(); late < batch.size() && batch.get(late).deadlineNanos - now <= 0; ) {
      late++;
    }
    fail(batch.subList(0, late), lastFailure == null ? overloaded("the write has waited too long behind others") : lastFailure, inDoubt);
    return batch.subList(late, batch.size());
  }

  /** One bad operation makes a replica refuse its whole batch, so the halves are sent apart. */
  private void isolate(List<Write> batch, Failure failure, boolean inDoubt) throws InvalidProtocolBufferException {
    if (batch.size() == 1) {
      fail(batch, failure, inDoubt);
    } else {
      send(batch.subList(0, batch.size() / 2), inDoubt);
      send(batch.subList(batch.size() / 2, batch.size()), inDoubt);
    }
  }

  private static void fail(List<Write> writes, Failure failure, boolean inDoubt) {
    writes.forEach(write -> write.result.completeExceptionally(LedgerException.of(failure, inDoubt)));
  }

  private static Failure overloaded(String message) {
    return Failure.newBuilder().setReason(Reason.REASON_OVERLOADED).setMessage(message).build();
  }
}
