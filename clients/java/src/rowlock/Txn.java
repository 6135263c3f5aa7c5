package rowlock;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import rowlock.RowlockException.Kind;
import rowlock.v1.LocksOuterClass;
import rowlock.v1.LocksOuterClass.Answer;
import rowlock.v1.LocksOuterClass.BeginRequest;
import rowlock.v1.LocksOuterClass.Command;
import rowlock.v1.LocksOuterClass.Key;
import rowlock.v1.LocksOuterClass.LockRequest;
import rowlock.v1.LocksOuterClass.ReleaseRequest;
import rowlock.v1.LocksOuterClass.ValidateRequest;

/**
 * A transaction. Several threads may make its calls at once. An interrupt withdraws a call, and the transaction lives on;
 * if the grant won the race, it goes with {@link #close}.
 */
public final class Txn implements AutoCloseable {
  private static final long RELEASE_AFTER_SUCCESS_MS = 3000; // longer than a failover
  private static final long RELEASE_AFTER_FAILURE_MS = 250; // longer than a busy owner takes

  private final Client client;
  private final Object opening = new Object(); // guards all that changes here until the first command
  private volatile Stream stream; // null until then, and from then on its monitor does
  private final BeginRequest options;
  private final Deadline deadline;
  private final Stream retryAt; // that of the attempt before it, or null
  private final long retryOf;
  private final Set<CompletableFuture<Answer>> calls = ConcurrentHashMap.newKeySet();
  private long number; // in its stream
  private CompletableFuture<Answer> sole; // the answer to its command, while it has sent only one under that number
  private long trustedUntil = Clock.nanos();
  private long waitedMs;
  private boolean granted;
  private RowlockException ended;
  private CompletableFuture<RowlockException> released; // with null for success

  Txn(Client client, BeginRequest options, Deadline deadline, Txn earlier) {
    this.client = client;
    this.options = options;
    this.deadline = deadline;
    this.retryAt = earlier == null ? null : earlier.stream;
    this.retryOf = earlier == null ? 0 : earlier.number;
  }

  /** Waits until it can have all the keys. One call takes about 100,000 at most. */
  public Grant lock(long table, Mode mode, long... keys) throws InterruptedException {
    return lock(request(table, mode), keys);
  }

  /** Is lock for keys of up to 4 KiB of bytes each. */
  public Grant lock(long table, Mode mode, List<byte[]> keys) throws InterruptedException {
    return lock(request(table, mode).addAllKeys(keys.stream().map(key -> Key.newBuilder().setBytes(ByteString.copyFrom(key)).build()).toList()));
  }

  /** Is lock that fails with CONFLICT instead of waiting, as NOWAIT does. */
  public Grant tryLock(long table, Mode mode, long... keys) throws InterruptedException {
    return lock(request(table, mode).setNoWait(true), keys);
  }

  /** The gate before a commit: it returns only if every lock has been held without a break. */
  public void validate() throws InterruptedException {
    call(Command.newBuilder().setValidate(ValidateRequest.getDefaultInstance()));
  }

  /**
   * Whether nobody else can have been granted any of its locks at this instant. It reads the clock, so it is right at once after a pause or a suspension.
   * If it is false the transaction may only be in doubt: {@link #validate} waits for the answer.
   */
  public boolean trusted() {
    if (stream == null) return false;
    synchronized (stream) {
      return ended == null && Clock.nanos() - trustedUntil < 0;
    }
  }

  /**
   * Releases the transaction. Once it has returned, nothing of the transaction blocks anyone. It throws if a lock had been lost,
   * or if the node has not said within 3 s; releasing then goes on in the background. Calling it again is harmless.
   */
  @Override
  public void close() {
    RowlockException failure = release(RELEASE_AFTER_SUCCESS_MS).join();
    if (failure != null) throw failure.here();
  }

  /** Whether it is sure to have lost no lock so far. */
  boolean intact() {
    if (stream == null) return true;
    synchronized (stream) {
      return trusted() || ended == null && !granted;
    }
  }

  void releaseAfterFailure() {
    release(RELEASE_AFTER_FAILURE_MS).join(); // the work's own exception says more
  }

  /** Releases it unasked. Its caller may still be at work, and must not be told that its locks lasted. */
  CompletableFuture<RowlockException> abort(String why) {
    synchronized (stream) {
      RowlockException aborted = new RowlockException(Kind.ABORTED, why);
      end(aborted);
      calls.forEach(call -> call.completeExceptionally(aborted)); // which a node that is silent never would
      if (released == null) released = askToRelease(false).thenApply(outcome -> aborted);
      return release(RELEASE_AFTER_SUCCESS_MS);
    }
  }

  long waitedMs() {
    if (stream == null) return 0;
    synchronized (stream) {
      return waitedMs;
    }
  }

  // The stream calls the next four.

  long leaseMs() {
    return options.getLeaseMs();
  }

  void trust(long sent, int ms) {
    long until = sent + TimeUnit.MILLISECONDS.toNanos(ms);
    if (ms > 0 && until - trustedUntil > 0) trustedUntil = until;
  }

  void end(RowlockException why) {
    if (ended == null) ended = why;
    stream.leave(number);
  }

  /** Locks are worth waiting a lease for. Without any, it is better to begin again at a node that can serve. */
  void bear(long silentMs, boolean stranded) {
    if (silentMs >= leaseMs() || stranded && !granted) abort("its node is silent, or cut off from the cluster");
  }

  private static LockRequest.Builder request(long table, Mode mode) {
    return LockRequest.newBuilder().setTable(table).setMode(LocksOuterClass.Mode.valueOf(mode.name()));
  }

  private Grant lock(LockRequest.Builder request, long... ints) throws InterruptedException {
    var command = Command.newBuilder().setLock(request).setPatienceMs(deadline.patienceMs());
    Arrays.stream(ints).forEach(command::addInts);
    var grant = call(command).getGrants(0);
    synchronized (stream) {
      granted |= ints.length > 0 || request.getKeysCount() > 0;
      waitedMs += grant.getWaitedMs();
    }
    return new Grant(grant.getFence(), grant.getCluster());
  }

  private Answer call(Command.Builder command) throws InterruptedException {
    Stream.Pending pending;
    synchronized (opening) {
      pending = stream == null ? open(command) : send(command);
    }
    try {
      return stream.await(pending, deadline.leftNanos());
    } finally {
      calls.remove(pending.answer());
    }
  }

  /** Only the first command chooses the stream, since one without transactions ends with its connection. */
  private Stream.Pending open(Command.Builder command) {
    check(command.setBegin(options).setRetryOf(retryOf));
    return client.open(chosen -> {
      synchronized (chosen) {
        if (chosen != retryAt) command.clearRetryOf();
        stream = chosen;
        number = chosen.join(this);
        return post(command);
      }
    });
  }

  private Stream.Pending send(Command.Builder command) {
    synchronized (stream) {
      boolean beginsAgain = mayNotHaveBegun();
      check(beginsAgain ? command.setBegin(options) : command);
      if (beginsAgain) {
        askToRelease(false);
        stream.leave(number);
        number = stream.join(this);
      }
      return post(command);
    }
  }

  /** The node may have had no room for the transaction itself. In any case it holds nothing. */
  private boolean mayNotHaveBegun() {
    return sole != null && sole.handle((answer, failure) -> failure instanceof RowlockException e && e.kind() == Kind.LIMIT).getNow(false);
  }

  private void check(Command.Builder command) {
    if (ended != null) throw ended.here();
    if (deadline.leftNanos() <= 0) throw Deadline.passed();
    Stream.checkLength(command);
  }

  private Stream.Pending post(Command.Builder command) {
    Stream.Pending pending = stream.send(command.setTxn(number));
    calls.add(pending.answer());
    sole = command.hasBegin() ? pending.answer() : null;
    return pending;
  }

  private static RowlockException afterRelease() {
    return new RowlockException(Kind.INVALID, "the transaction has been released");
  }

  private boolean releaseUnopened() {
    synchronized (opening) {
      if (stream == null) ended = afterRelease();
      return stream == null;
    }
  }

  private CompletableFuture<RowlockException> release(long withinMs) {
    if (stream == null && releaseUnopened()) return CompletableFuture.completedFuture(null);
    synchronized (stream) {
      boolean trusted = trusted();
      if (ended == null) end(afterRelease());
      if (released == null) released = askToRelease(trusted);
      return released.copy().orTimeout(withinMs, TimeUnit.MILLISECONDS)
          .exceptionally(late -> new RowlockException(Kind.UNAVAILABLE, "the node has not confirmed the release"));
    }
  }

  private CompletableFuture<RowlockException> askToRelease(boolean trusted) {
    var pending = stream.send(Command.newBuilder().setTxn(number).setRelease(ReleaseRequest.newBuilder().setTrusted(trusted)));
    if (mayNotHaveBegun()) return CompletableFuture.completedFuture(null);
    return pending.answer().handle((answer, failure) -> (RowlockException) failure);
  }
}
