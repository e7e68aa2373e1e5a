package io.github.ledgerlog;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.github.ledgerlog.v1.Failure;
import io.github.ledgerlog.v1.Reason;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32;

/** Failover: makes single attempts at the current replica, and moves to the next after a failure. It is safe for concurrent use. */
final class Replicas {
  /** No replica holds a write for longer, so only a silent replica makes an attempt last this long. */
  static final Duration ATTEMPT_TIME = Duration.ofSeconds(2);

  private static final long FIRST_BACKOFF_NANOS = 5_000_000;
  private static final long MAX_BACKOFF_NANOS = 250_000_000;
  private static final long REREAD_NANOS = 1_000_000_000; // of ca.crt
  private static final Metadata.Key<String> CRC32_KEY = Metadata.Key.of("ledgerlog-crc32", Metadata.ASCII_STRING_MARSHALLER);
  private static final int MAX_RESPONSE_BYTES = 64 << 20; // 1,024 records with many legs
  private static final Metadata.Key<byte[]> STATUS = Metadata.Key.of("grpc-status-details-bin", Metadata.BINARY_BYTE_MARSHALLER);
  private static final MethodDescriptor.Marshaller<byte[]> BYTES = new MethodDescriptor.Marshaller<>() {
    @Override
    public InputStream stream(byte[] message) {
      return new ByteArrayInputStream(message);
    }

    @Override
    public byte[] parse(InputStream message) {
      try {
        return message.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  };

  /** One attempt's failure. If no replica has answered, the failure has no reason. */
  static final class AttemptFailed extends Exception {
    final Failure failure;
    final boolean timedOut;

    AttemptFailed(Failure failure, boolean timedOut) {
      super(failure.getMessage(), null, false, false);
      this.failure = failure;
      this.timedOut = timedOut;
    }

    boolean inDoubt() {
      return failure.getReason() == Reason.REASON_UNSPECIFIED || failure.getReason() == Reason.REASON_OUTCOME_UNKNOWN;
    }

    boolean retryable() {
      boolean passing = inDoubt() || failure.getReason() == Reason.REASON_NOT_READY || failure.getReason() == Reason.REASON_OVERLOADED;
      return passing && !(failure.getIdExpired() || failure.getIdInDoubt() || failure.getTimeInDoubt());
    }

    boolean blamesReplica() {
      return retryable() && (failure.getReason() != Reason.REASON_OVERLOADED || failure.getTryAnother());
    }
  }

  private record Connection(int index, ManagedChannel channel) {}

  private final List<String> addresses;
  private final Path authoritiesFile; // null for plain text, as are the next four
  private final byte[] certificate;
  private final byte[] key;
  private byte[] authorities;
  private SslContext tls;
  private volatile long rereadAt = System.nanoTime() + REREAD_NANOS;
  private final Metadata headers = new Metadata();
  private volatile Connection current;
  private boolean closed;

  Replicas(List<String> addresses, Path certs, String name, String logId) throws IOException {
    this.addresses = addresses;
    authoritiesFile = certs == null ? null : certs.resolve("ca.crt");
    certificate = certs == null ? null : Files.readAllBytes(certs.resolve(name + ".crt"));
    key = certs == null ? null : Files.readAllBytes(certs.resolve(name + ".key"));
    if (certs != null) {
      trust(Files.readAllBytes(authoritiesFile));
    }
    if (logId != null) {
      headers.put(Metadata.Key.of("ledgerlog-log-id", Metadata.ASCII_STRING_MARSHALLER), logId);
    }
    for (int i = 1; i < addresses.size(); i++) {
      connect(i).channel.shutdown(); // so that a malformed address fails now, and not during a failover
    }
    current = connect(0);
  }

  private void trust(byte[] latest) throws IOException {
    tls = GrpcSslContexts.forClient().protocols("TLSv1.3").trustManager(new ByteArrayInputStream(latest))
        .keyManager(new ByteArrayInputStream(certificate), new ByteArrayInputStream(key)).build();
    authorities = latest;
  }

  /** Connects anew if ca.crt has changed, so that a server of a removed authority gets no further call. */
  private synchronized void followAuthorities() {
    rereadAt = System.nanoTime() + REREAD_NANOS;
    try {
      byte[] latest = Files.readAllBytes(authoritiesFile);
      if (!closed && !Arrays.equals(latest, authorities)) {
        trust(latest);
        Connection old = current;
        current = connect(old.index);
        old.channel.shutdown();
      }
    } catch (IOException | IllegalArgumentException e) {
      // The file is being replaced, and will be read again.
    }
  }

  private Connection connect(int index) {
    NettyChannelBuilder builder = NettyChannelBuilder.forTarget("dns:///" + addresses.get(index))
        .maxInboundMessageSize(MAX_RESPONSE_BYTES).intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
    return new Connection(index, (tls == null ? builder.usePlaintext() : builder.sslContext(tls)).build());
  }

  /** Makes one call of LedgerService. */
  byte[] attempt(String method, byte[] request, Duration limit) throws AttemptFailed {
    if (authoritiesFile != null && System.nanoTime() - rereadAt >= 0) {
      followAuthorities();
    }
    Connection used = current;
    var checksum = new CRC32();
    checksum.update(request);
    var header = new Metadata();
    header.put(CRC32_KEY, Long.toHexString(checksum.getValue()));
    Channel channel = ClientInterceptors.intercept(used.channel, MetadataUtils.newAttachHeadersInterceptor(header));
    var call = MethodDescriptor.newBuilder(BYTES, BYTES)
        .setType(MethodDescriptor.MethodType.UNARY).setFullMethodName("ledgerlog.v1.LedgerService/" + method).build();
    try {
      return ClientCalls.blockingUnaryCall(channel, call, CallOptions.DEFAULT.withDeadlineAfter(limit.toNanos(), TimeUnit.NANOSECONDS), request);
    } catch (StatusRuntimeException e) {
      Failure failure = failureIn(e.getTrailers());
      String cause = e.getCause() == null ? e.getMessage() : e.getMessage() + ": " + e.getCause();
      String message = addresses.get(used.index) + ": " + (failure.getMessage().isEmpty() ? cause : failure.getMessage());
      var failed = new AttemptFailed(failure.toBuilder().setMessage(message).build(), e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED);
      if (failed.blamesReplica() && !Thread.currentThread().isInterrupted()) {
        leave(used);
      }
      throw failed;
    }
  }

  /** A new channel connects at once, and a load balancer may give it another front. The old one closes with its last call. */
  private synchronized void leave(Connection used) {
    if (current == used && !closed) {
      current = connect((used.index + 1) % addresses.size());
      used.channel.shutdown();
    }
  }

  synchronized void close() {
    closed = true;
    current.channel.shutdown();
  }

  /** Sleeps with exponential backoff and full jitter. */
  static void backOff(int failures) {
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(Math.min(FIRST_BACKOFF_NANOS << Math.min(failures, 16), MAX_BACKOFF_NANOS)));
  }

  /** Finds the Failure among the details of a google.rpc.Status, which are its field 3. */
  private static Failure failureIn(Metadata trailers) {
    byte[] status = trailers == null ? null : trailers.get(STATUS);
    try {
      for (ByteString detail : UnknownFieldSet.parseFrom(status == null ? new byte[0] : status).getField(3).getLengthDelimitedList()) {
        Any any = Any.parseFrom(detail);
        if (any.is(Failure.class)) {
          return any.unpack(Failure.class);
        }
      }
      return Failure.getDefaultInstance();
    } catch (InvalidProtocolBufferException e) {
      return LedgerException.saying("the error's details are malformed");
    }
  }
}
