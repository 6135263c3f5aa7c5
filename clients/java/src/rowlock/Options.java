package rowlock;

import java.time.Duration;
import rowlock.v1.LocksOuterClass.BeginRequest;

/** The options of a transaction. Each method returns a changed copy. */
public final class Options {
  public static final Options DEFAULT = new Options(BeginRequest.newBuilder().setLeaseMs(1500), 0);

  final BeginRequest request;
  private final int deadlineMs;

  private Options(BeginRequest.Builder request, int deadlineMs) {
    this.request = request.build();
    this.deadlineMs = deadlineMs;
  }

  /** A name for people, in deadlocks and operators' tools. */
  public Options label(String label) {
    return new Options(request.toBuilder().setLabel(label), deadlineMs);
  }

  /** A deadlock's victim has the lowest priority, then has locked the fewest keys, then is the youngest. */
  public Options priority(int priority) {
    return new Options(request.toBuilder().setPriority(priority), deadlineMs);
  }

  /** How long its locks are kept while this process is silent, as in a pause for garbage collection: from 0.5 s to an hour. */
  public Options lease(Duration lease) {
    return new Options(request.toBuilder().setLeaseMs(millis(lease)), deadlineMs);
  }

  /** How long each call for locks may take before it fails with TIMEOUT. There is no limit by default, since deadlocks are broken without one. */
  public Options lockTimeout(Duration timeout) {
    return new Options(request.toBuilder().setLockTimeoutMs(millis(timeout)), deadlineMs);
  }

  /**
   * How long after run or begin the caller gives up. Calls then fail with TIMEOUT, which ends the retries. The owners are told, so a key
   * that is offered more than it can carry goes to the callers that still have time to commit. There is none by default.
   */
  public Options deadline(Duration after) {
    return new Options(request.toBuilder(), millis(after));
  }

  /**
   * Has standbys keep its locks too from the first. It is off by default because each call then waits for one more round trip
   * between nodes (journal/mirroring.md). Use it for work that is costly to repeat.
   */
  public Options durable() {
    return new Options(request.toBuilder().setDurable(true), deadlineMs);
  }

  Deadline deadlineFromNow() {
    return new Deadline(System.nanoTime(), deadlineMs);
  }

  private static int millis(Duration time) {
    if (time.toMillis() < 1 || time.toMillis() > Integer.MAX_VALUE) throw new IllegalArgumentException(time + " is not between 1 ms and 24 days");
    return (int) time.toMillis();
  }
}
