package io.github.ledgerlog;

import io.github.ledgerlog.v1.Failure;
import io.github.ledgerlog.v1.Receipt;

/** The error of a call. It is a {@link Declined}, a {@link Refused} or an {@link OutcomeUnknown}. */
public abstract sealed class LedgerException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Failure failure;

  private LedgerException(Failure failure) {
    super(failure.getMessage());
    this.failure = failure;
  }

  /** Returns the replica's account of the error. It has no reason if no replica gave one. */
  public Failure failure() {
    return failure;
  }

  /** The ledger has recorded the operation, and moved nothing. A retry gets the same answer. */
  public static final class Declined extends LedgerException {
    private final Receipt receipt;

    private Declined(Receipt receipt) {
      super(saying("the ledger declined: " + receipt.getOutcome()));
      this.receipt = receipt;
    }

    /** Returns the receipt, whose outcome says why. */
    public Receipt receipt() {
      return receipt;
    }
  }

  /** The write may have committed. Send it again with the same id and body. */
  public static sealed class OutcomeUnknown extends LedgerException {
    private OutcomeUnknown(Failure failure) { super(failure); }
  }

  /** The operation may have run long ago, and will never run now. Check your records before you pay with a new id. */
  public static final class IdExpired extends OutcomeUnknown {
    private IdExpired(Failure failure) { super(failure); }
  }

  /** The cluster has forgotten ids, and this may be one. The operation runs only if {@code after} proves it new. */
  public static final class IdInDoubt extends OutcomeUnknown {
    private IdInDoubt(Failure failure) { super(failure); }
  }

  /** This call has committed nothing. */
  public static sealed class Refused extends LedgerException {
    private Refused(Failure failure) { super(failure); }
  }

  /** No replica could serve the call in time. */
  public static final class Unavailable extends Refused {
    private Unavailable(Failure failure) { super(failure); }
  }

  /** The cluster, or this client's queue, is full. Back off, and try again. */
  public static final class Overloaded extends Refused {
    private Overloaded(Failure failure) { super(failure); }
  }

  /** The cluster's disks are nearly full. */
  public static final class NoSpace extends Refused {
    private NoSpace(Failure failure) { super(failure); }
  }

  /** The request is malformed. */
  public static final class Invalid extends Refused {
    private Invalid(Failure failure) { super(failure); }
  }

  /** The certificate's role does not allow the call. */
  public static final class Denied extends Refused {
    private Denied(Failure failure) { super(failure); }
  }

  /** The id was used for a different operation. */
  public static final class IdConflict extends Refused {
    private IdConflict(Failure failure) { super(failure); }
  }

  /** The operation needs a later cluster version. */
  public static final class NotFinalized extends Refused {
    private NotFinalized(Failure failure) { super(failure); }
  }

  /** The cut, or the statement's account, does not exist. */
  public static final class NotFound extends Refused {
    private NotFound(Failure failure) { super(failure); }
  }

  /** That history is no longer kept. The failure's {@code oldest} is the first position that is. */
  public static final class Expired extends Refused {
    private Expired(Failure failure) { super(failure); }
  }

  /** The cluster holds another log. After a restore, the failure's {@code shared_through} is the last position that the two share. */
  public static final class WrongLog extends Refused {
    private WrongLog(Failure failure) { super(failure); }
  }

  /** An assignment has changed the accounts of the party that reads the log. The failure's {@code reassigned} says how to go on. */
  public static final class Reassigned extends Refused {
    private Reassigned(Failure failure) { super(failure); }
  }

  static Failure saying(String message) {
    return Failure.newBuilder().setMessage(message).build();
  }

  /** Returns the error for a call's last failure. inDoubt says that some attempt may have committed. */
  static LedgerException of(Failure failure, boolean inDoubt) {
    if (failure.getIdExpired()) {
      return new IdExpired(failure);
    } else if (failure.getIdInDoubt()) {
      return new IdInDoubt(failure);
    } else if (inDoubt) {
      String advice = "the write may have committed, so send it again with the same id: ";
      return new OutcomeUnknown(failure.toBuilder().setMessage(advice + failure.getMessage()).build());
    }
    return switch (failure.getReason()) {
      case REASON_UNSPECIFIED, REASON_OUTCOME_UNKNOWN, REASON_NOT_READY -> new Unavailable(failure);
      case REASON_OVERLOADED -> new Overloaded(failure);
      case REASON_NO_SPACE -> new NoSpace(failure);
      case REASON_INVALID -> new Invalid(failure);
      case REASON_DENIED -> new Denied(failure);
      case REASON_ID_CONFLICT -> new IdConflict(failure);
      case REASON_NOT_FINALIZED -> new NotFinalized(failure);
      case REASON_NOT_FOUND -> new NotFound(failure);
      case REASON_EXPIRED -> new Expired(failure);
      case REASON_WRONG_LOG -> new WrongLog(failure);
      case REASON_REASSIGNED -> new Reassigned(failure);
      default -> new Refused(failure);
    };
  }

  /** Returns the error for a receipt, or null if the operation was applied. */
  static LedgerException in(Receipt receipt) {
    return switch (receipt.getOutcome()) {
      case OUTCOME_APPLIED -> null;
      case OUTCOME_ID_CONFLICT -> new IdConflict(saying("the id was used for a different operation, at position " + receipt.getPosition()));
      case OUTCOME_ID_EXPIRED -> new IdExpired(saying("the id is older than the retained history: the operation may have run, and will never run now"));
      case OUTCOME_ID_IN_DOUBT -> new IdInDoubt(saying("the cluster has forgotten ids, so the operation may have run: give `after`"));
      default -> new Declined(receipt);
    };
  }
}
