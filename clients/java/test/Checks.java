import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import rowlock.Client;
import rowlock.Mode;
import rowlock.Options;
import rowlock.ReleaseException;
import rowlock.RowlockException;
import rowlock.RowlockException.Kind;
import rowlock.Txn;

/** The library's own tests. The gateway's Go tests start a cluster and run each. Usage: java -ea Checks NAME HOST:PORT TABLE */
record Checks(String address, Client client, long table) {
  private static final Options PATIENT = Options.DEFAULT.lease(Duration.ofMinutes(1));

  public static void main(String[] args) throws Exception {
    try (Client client = new Client(List.of(args[1]))) {
      client.run(PATIENT, txn -> txn.lock(0, Mode.SHARED)); // a process that is starting may be too slow for its first dial
      Checks.class.getDeclaredMethod(args[0]).invoke(new Checks(args[1], client, Long.parseLong(args[2])));
    }
  }

  void runReleasesWhateverHappensAndFencesRise() throws Exception {
    long fence = client.run(PATIENT, txn -> txn.lock(table, Mode.EXCLUSIVE, 1).fence());
    assert thrownBy(() -> client.run(PATIENT, txn -> {
      assert txn.lock(table, Mode.EXCLUSIVE, 1).fence() > fence;
      throw new IOException("no funds");
    })) instanceof IOException;
    client.run(PATIENT, txn -> txn.lock(table, Mode.EXCLUSIVE, 1));
  }

  void aCallThatFailsCostsNoLock() throws Exception {
    try (Txn holder = client.begin(PATIENT); Txn txn = client.begin(PATIENT.lockTimeout(Duration.ofSeconds(1)))) {
      assert kindOf(() -> txn.lock(table, Mode.SHARED, Collections.nCopies(1100, new byte[1024]))) == Kind.LIMIT;
      holder.lock(table, Mode.INCREMENT, 1);
      txn.lock(table, Mode.INCREMENT, 1, 2);
      assert kindOf(() -> txn.tryLock(table, Mode.SHARED, 1)) == Kind.CONFLICT;
      assert kindOf(() -> txn.lock(table, Mode.SHARED, 1)) == Kind.TIMEOUT;
      assert kindOf(() -> txn.lock(-1, Mode.SHARED, 1)) == Kind.INVALID;
      Thread.currentThread().interrupt();
      assert thrownBy(() -> txn.lock(table, Mode.SHARED, 1)) instanceof InterruptedException;
      assert kindOf(() -> holder.tryLock(table, Mode.EXCLUSIVE, 2)) == Kind.CONFLICT;
      txn.validate();
    }
  }

  void aDeadlineWithdrawsACall() throws Exception {
    try (Txn txn = client.begin(PATIENT.deadline(Duration.ofMillis(300)))) {
      client.run(PATIENT, holder -> {
        holder.lock(table, Mode.EXCLUSIVE, 1);
        assert kindOf(() -> txn.lock(table, Mode.EXCLUSIVE, 1)) == Kind.TIMEOUT;
        return null;
      });
      client.run(PATIENT, other -> other.lock(table, Mode.EXCLUSIVE, 1));
    }
  }

  void runYieldsAndTriesAgain() throws Exception {
    var attempts = new AtomicInteger();
    var holds = new CountDownLatch(1);
    var refund = new FutureTask<>(() -> client.run(PATIENT, txn -> {
      attempts.incrementAndGet();
      txn.lock(table, Mode.EXCLUSIVE, 2);
      holds.countDown();
      return txn.lock(table, Mode.EXCLUSIVE, 1);
    }));
    try (Txn settlement = client.begin(PATIENT)) {
      settlement.lock(table, Mode.EXCLUSIVE, 1);
      new Thread(refund).start();
      holds.await();
      client.run(PATIENT, payment -> payment.lock(table, Mode.EXCLUSIVE, 2));
    }
    assert refund.get().fence() > 0 && attempts.get() > 1;
  }

  /** The Go test makes the connections that exist go silent once this has printed its line. */
  void anIdleTransactionOutlivesItsLeaseAndItsConnection() throws Exception {
    try (Txn txn = client.begin(Options.DEFAULT.lease(Duration.ofSeconds(4)))) {
      txn.lock(table, Mode.EXCLUSIVE, 1);
      System.out.println("cut");
      Thread.sleep(5000);
      txn.validate();
      Thread.sleep(1000); // so that only a renewal can have brought trust
      while (!txn.trusted()) Thread.sleep(10);
    }
  }

  void workThatHasReturnedIsNotRepeatedThoughCloseTookItsLocks() throws Exception {
    Client other = new Client(List.of(address));
    Exception thrown = thrownBy(() -> client.run(PATIENT, outer -> other.run(PATIENT, txn -> {
      txn.lock(table, Mode.EXCLUSIVE, 1);
      other.close();
      assert !txn.trusted();
      outer.lock(table, Mode.EXCLUSIVE, 1);
      return "committed";
    })));
    assert thrown instanceof ReleaseException e && e.aborted() && e.result().equals("committed") : thrown;
  }

  private static Kind kindOf(Callable<?> call) {
    return ((RowlockException) thrownBy(call)).kind();
  }

  private static Exception thrownBy(Callable<?> call) {
    try {
      throw new AssertionError("it returned " + call.call());
    } catch (Exception e) {
      return e;
    }
  }
}
