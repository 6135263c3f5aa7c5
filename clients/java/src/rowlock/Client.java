package rowlock;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import rowlock.RowlockException.Kind;
import rowlock.v1.LocksOuterClass.BeginRequest;

/** A client of one cluster. It is safe for any number of threads, and one is enough for a process. */
public final class Client implements AutoCloseable {
  /** What {@link #run} does in a transaction. */
  @FunctionalInterface
  public interface Work<T, E extends Exception> {
    T in(Txn txn) throws E, InterruptedException;
  }

  private final List<String> addresses;
  private final SSLContext tls; // or null
  private final List<Stream> streams = new ArrayList<>(); // new transactions begin in the last
  private int next;
  private boolean closed;

  /** Each address is the host:port of a node's HTTP port. Transactions begin at the first, and at the next once that is away. */
  public Client(List<String> addresses) {
    this(addresses, null);
  }

  /** For a cluster with TLS. The context trusts its CA and has a client's certificate, as that of {@link Tls#fromFolder} does. */
  public Client(List<String> addresses, SSLContext tls) {
    if (addresses.isEmpty()) throw new IllegalArgumentException("a client needs the address of a node");
    this.addresses = List.copyOf(addresses);
    this.tls = tls;
  }

  public <T, E extends Exception> T run(Work<T, E> work) throws E, InterruptedException {
    return run(Options.DEFAULT, work);
  }

  /**
   * Calls work in a new transaction, and releases that whatever happens. If work throws a retryable RowlockException, run backs off
   * and calls it again, until its deadline or an interrupt. After a yield it first waits, holding nothing, until the obstacle has gone.
   * Once work has returned it may have committed, so it is never called again: see {@link ReleaseException}.
   */
  public <T, E extends Exception> T run(Options options, Work<T, E> work) throws E, InterruptedException {
    BeginRequest request = options.request.toBuilder().setMayYield(true).build();
    Deadline deadline = options.deadlineFromNow();
    Txn earlier = null;
    Kind failure = null;
    for (long pauseMs = 0; ; deadline.sleep(ThreadLocalRandom.current().nextLong(pauseMs + 1))) {
      Txn txn = newTxn(request, deadline, earlier);
      try {
        if (failure == Kind.YIELD) txn.lock(0, Mode.EXCLUSIVE); // a call for no keys only waits
        return released(txn, work.in(txn));
      } catch (RowlockException e) {
        if (!e.retryable()) throw e;
        earlier = txn;
        failure = e.kind();
        pauseMs = backOff(pauseMs, failure, txn.waitedMs());
      } finally {
        txn.releaseAfterFailure();
      }
    }
  }

  /** Starts a transaction, without any I/O. It is kept alive until it is released. */
  public Txn begin(Options options) {
    return newTxn(options.request, options.deadlineFromNow(), null);
  }

  /** Aborts and releases the transactions that are still open, and closes the connections. */
  @Override
  public synchronized void close() {
    closed = true;
    streams.forEach(Stream::close);
  }

  /** Has a transaction send its first command, on a stream that cannot end as idle between its choice and that. */
  synchronized Stream.Pending open(Function<Stream, Stream.Pending> first) {
    if (closed) throw new RowlockException(Kind.ABORTED, "the client has been closed");
    synchronized (streams.get(streams.size() - 1)) {
      return first.apply(stream());
    }
  }

  private Txn newTxn(BeginRequest request, Deadline deadline, Txn earlier) {
    stream(); // so that a dial is under way by its first call
    return new Txn(this, request, deadline, earlier);
  }

  private synchronized Stream stream() {
    if (closed) throw new RowlockException(Kind.INVALID, "the client has been closed");
    if (streams.isEmpty() || streams.get(streams.size() - 1).retireIfAway()) {
      streams.removeIf(Stream::hasEnded);
      streams.add(new Stream(addresses.get(next), tls));
      next = (next + 1) % addresses.size();
    }
    return streams.get(streams.size() - 1);
  }

  private static <T> T released(Txn txn, T result) {
    boolean intact = txn.intact();
    try {
      txn.close();
    } catch (RowlockException e) {
      throw new ReleaseException(result, e, !intact);
    }
    return result;
  }

  // A victim that had to queue for its locks is likely one of a crowd, which only backing off can thin.
  // After an outage the pause stays short, to notice soon that it is over.
  private static long backOff(long lastMs, Kind failure, long waitedMs) {
    long doubled = Math.max(2 * lastMs, 1);
    return switch (failure) {
      case YIELD -> 0;
      case DEADLOCK -> Math.min(Math.max(doubled, 32 * (waitedMs - 5)), 2000);
      default -> Math.min(doubled, 200);
    };
  }
}
