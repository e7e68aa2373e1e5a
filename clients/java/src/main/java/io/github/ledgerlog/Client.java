package io.github.ledgerlog;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.github.ledgerlog.v1.Account;
import io.github.ledgerlog.v1.GetBalanceRequest;
import io.github.ledgerlog.v1.GetBalanceResponse;
import io.github.ledgerlog.v1.LookupRequest;
import io.github.ledgerlog.v1.LookupResponse;
import io.github.ledgerlog.v1.OpenAccountRequest;
import io.github.ledgerlog.v1.Operation;
import io.github.ledgerlog.v1.Receipt;
import io.github.ledgerlog.v1.Record;
import io.github.ledgerlog.v1.TransferRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * A client for ledgerlog on stock gRPC. It batches writes, retries them with the same id, and fails over.
 * Share one among a process's threads.
 *
 * <p>A write returns the receipt of an applied operation, and otherwise throws a {@link LedgerException}.
 */
public final class Client implements AutoCloseable {
  /** As an overdraft. */
  public static final long UNLIMITED = -1;

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Set<String> READS =
      Set.of("GetBalance", "Lookup", "BatchGetBalance", "BatchLookup", "GetHold", "ReadCut", "ReadLog", "Statement",
          "Activity", "ListAccounts", "ListHolds");

  /**
   * What {@link #connect} may be told.
   *
   * @param name the certificate: NAME.crt and NAME.key
   * @param timeout for how long a call begins new attempts; the last attempt may take two seconds more
   * @param logId refuses a cluster that holds any other log; null accepts any
   */
  public record Options(String name, Duration timeout, String logId) {
    public static final Options DEFAULT = new Options("write", Duration.ofSeconds(10), null);

    public Options withName(String name) { return new Options(name, timeout, logId); }

    public Options withTimeout(Duration timeout) { return new Options(name, timeout, logId); }

    public Options withLogId(String logId) { return new Options(name, timeout, logId); }
  }

  private final Duration timeout;
  private final Replicas replicas;
  private final Batcher batcher;

  private Client(Replicas replicas, Duration timeout) {
    this.timeout = timeout;
    this.replicas = replicas;
    batcher = new Batcher(replicas, timeout);
  }

  /** Connects with the default options. */
  public static Client connect(String addresses, Path certs) throws IOException {
    return connect(addresses, certs, Options.DEFAULT);
  }

  /**
   * Reads the certificates. The connection is made on the first call.
   *
   * @param addresses HOST:PORT of each front or replica, with commas, the nearest first
   * @param certs the directory of ca.crt and the client's certificate; null means plain text, which {@code ledgerlog dev} accepts
   */
  public static Client connect(String addresses, Path certs, Options options) throws IOException {
    List<String> listed = Arrays.stream(addresses.split(",", -1)).map(String::strip).toList();
    if (listed.contains("") || options.timeout.compareTo(Duration.ZERO) <= 0) {
      throw new IllegalArgumentException("give at least one address, none of them empty, and a timeout above zero");
    }
    return new Client(new Replicas(listed, certs, options.name, options.logId), options.timeout);
  }

  /** Returns a UUIDv7, the cheapest id for the cluster to remember. Store it before the first attempt. */
  public static String newId() {
    return new UUID(System.currentTimeMillis() << 16 | 0x7000 | RANDOM.nextInt(0x1000), RANDOM.nextLong() >>> 2 | 1L << 63).toString();
  }

  /** Opens an account, whose id is also the operation's. */
  public Receipt openAccount(String id, String currency, long overdraft) {
    return write(Operation.newBuilder().setOpenAccount(OpenAccountRequest.newBuilder().setId(id).setCurrency(currency).setOverdraft(overdraft)).build());
  }

  /** Moves an amount in minor units, such as cents. However often it is called with one id, the money moves once. */
  public Receipt transfer(String id, String debit, String credit, long amount) {
    return write(Operation.newBuilder().setTransfer(TransferRequest.newBuilder().setId(id).setDebit(debit).setCredit(credit).setAmount(amount)).build());
  }

  /** Commits any operation. */
  public Receipt write(Operation operation) {
    return write(operation, OptionalLong.empty());
  }

  /** Commits any operation. For {@code after}, see SubmitRequest in the schema. */
  public Receipt write(Operation operation, OptionalLong after) {
    batcher.checkMayWait();
    try {
      return submit(operation, after).join();
    } catch (CompletionException e) {
      throw (LedgerException) e.getCause().fillInStackTrace();
    }
  }

  /**
   * Is {@link #write} without the wait, for high rates. Operations are sent in the order of these calls.
   * The future's callbacks run on the client's thread, and must not block. Cancelling the future does not take the write back.
   */
  public CompletableFuture<Receipt> submit(Operation operation) {
    return submit(operation, OptionalLong.empty());
  }

  /** Is {@link #submit(Operation)} with {@code after}. */
  public CompletableFuture<Receipt> submit(Operation operation, OptionalLong after) {
    return batcher.submit(Objects.requireNonNull(operation), Objects.requireNonNull(after));
  }

  /** Reads an account, with every write that was acknowledged before this call. */
  public Optional<Account> account(String id) {
    GetBalanceResponse response = read(GetBalanceRequest.newBuilder().setId(id).build(), GetBalanceResponse.parser());
    return response.hasAccount() ? Optional.of(response.getAccount()) : Optional.empty();
  }

  /** Finds an operation's record. It is empty if the operation has not committed yet. */
  public Optional<Record> lookup(String id) {
    LookupResponse response = read(LookupRequest.newBuilder().setId(id).setUnderstands(Batcher.UNDERSTANDS).build(), LookupResponse.parser());
    return response.hasRecord() ? Optional.of(response.getRecord()) : Optional.empty();
  }

  /** Makes any read of LedgerService, such as {@code read(statementRequest, StatementResponse.parser())}. It sets {@code understands}, unless you have. */
  public <T extends Message> T read(Message request, Parser<T> response) {
    String method = request.getDescriptorForType().getName().replaceFirst("Request$", "");
    try {
      if (!READS.contains(method) || !response.parseFrom(new byte[0]).getDescriptorForType().getName().equals(method + "Response")) {
        throw new IllegalArgumentException("give the request of one of " + READS + ", with the parser of its own response");
      }
      FieldDescriptor understands = request.getDescriptorForType().findFieldByName("understands");
      if (understands != null && !request.hasField(understands)) {
        request = request.toBuilder().setField(understands, Batcher.UNDERSTANDS).build();
      }
      return response.parseFrom(retry(method, request.toByteArray()));
    } catch (InvalidProtocolBufferException e) {
      throw LedgerException.of(LedgerException.saying(e.toString()), false);
    }
  }

  private byte[] retry(String method, byte[] request) {
    long deadline = System.nanoTime() + timeout.toNanos();
    long limit = Replicas.ATTEMPT_TIME.toNanos();
    for (int failures = 0; ; failures++) {
      try {
        return replicas.attempt(method, request, Duration.ofNanos(limit));
      } catch (Replicas.AttemptFailed failed) {
        Replicas.backOff(failures);
        long left = deadline - System.nanoTime();
        if (!failed.retryable() || left <= 0 || Thread.currentThread().isInterrupted()) {
          throw LedgerException.of(failed.failure, false);
        } else if (failed.timedOut) { // the read may need the archive
          limit = Math.max(Replicas.ATTEMPT_TIME.toNanos(), Math.min(2 * limit, left));
        }
      }
    }
  }

  /** Waits for the writes that were submitted, and disconnects. */
  @Override
  public void close() {
    batcher.close();
    replicas.close();
  }
}
