package rowlock;

import io.grpc.Status;
import rowlock.v1.LocksOuterClass.Failure;

/** The failure of a call. Let one that is retryable through to {@link Client#run}. */
public final class RowlockException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Kind {
    /** The transaction is a victim, and keeps its locks for at most 0.8 s to undo its work. */
    DEADLOCK,
    /** It has lost its locks, or is about to, and must not commit. */
    ABORTED,
    /** A shard or the node cannot be reached now. */
    UNAVAILABLE,
    /** It holds others up while it waits for something long, and should let go. */
    YIELD,
    /** After this and the rest, the call has changed nothing, and the transaction lives on. */
    CONFLICT,
    /** One exception: at {@link Options#deadline} a grant can win the race. The transaction can then only be released, which frees that too. */
    TIMEOUT,
    LIMIT,
    INVALID
  }

  private final Kind kind;

  RowlockException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  RowlockException(Failure failure) {
    this(kindOf(failure), failure.getMessage());
  }

  public Kind kind() {
    return kind;
  }

  /** Whether to release the transaction and begin again. */
  public boolean retryable() {
    return endsTransaction() || kind == Kind.UNAVAILABLE || kind == Kind.YIELD;
  }

  boolean endsTransaction() {
    return kind == Kind.DEADLOCK || kind == Kind.ABORTED;
  }

  /** Returns a copy with the stack of the thread that is to throw it. */
  RowlockException here() {
    return new RowlockException(kind, getMessage());
  }

  private static Kind kindOf(Failure failure) {
    return switch (Status.fromCodeValue(failure.getCode()).getCode()) {
      case ABORTED -> failure.hasDeadlock() ? Kind.DEADLOCK : Kind.ABORTED;
      case FAILED_PRECONDITION -> failure.hasYield() ? Kind.YIELD : Kind.CONFLICT;
      case DEADLINE_EXCEEDED -> Kind.TIMEOUT;
      case RESOURCE_EXHAUSTED -> Kind.LIMIT;
      case INVALID_ARGUMENT, PERMISSION_DENIED, UNAUTHENTICATED, UNIMPLEMENTED -> Kind.INVALID;
      default -> Kind.UNAVAILABLE;
    };
  }
}
