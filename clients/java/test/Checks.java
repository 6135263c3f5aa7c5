import io.grpc.Context;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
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
  private static final Socket DEAD = new Socket();
  private static volatile boolean proxyRefuses;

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

  void aBacklogOfWaitingCallsGetsThroughAThinRoute() throws Exception {
    var threads = Executors.newCachedThreadPool();
    try (Client far = new Client(List.of(System.getenv("THIN_ROUTE")))) {
      Options options = PATIENT.deadline(Duration.ofSeconds(30));
      Callable<Object> refused = () -> kindOf(() -> far.begin(options.lockTimeout(Duration.ofSeconds(2))).lock(table, Mode.SHARED, new long[1000]));
      Txn holder = far.begin(options);
      holder.lock(table, Mode.EXCLUSIVE, 0);
      for (var kind : threads.invokeAll(Collections.nCopies(8, refused))) assert kind.get() == Kind.TIMEOUT;
      holder.validate();
    } finally {
      threads.shutdown();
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

  void aTransactionOutlivesAConnectionThatBreaksBeforeItsFirstCall() throws Exception {
    List<Socket> sockets = new CopyOnWriteArrayList<>();
    try (Client proxied = new Client(List.of(proxy(sockets)))) {
      proxied.run(PATIENT, txn -> txn.lock(table, Mode.EXCLUSIVE, 1));
      try (Txn txn = proxied.begin(PATIENT)) {
        Thread.sleep(300); // for the answer to the last renewal
        for (Socket socket : sockets) socket.close();
        Thread.sleep(500);
        txn.lock(table, Mode.EXCLUSIVE, 1);
        txn.validate();
      }
    }
  }

  void aTransactionOutlivesAnOutageThatEndsWellWithinItsLease() throws Exception {
    List<Socket> sockets = new CopyOnWriteArrayList<>();
    try (Client proxied = new Client(List.of(proxy(sockets))); Txn txn = proxied.begin(Options.DEFAULT.lease(Duration.ofMillis(4500)))) {
      txn.lock(table, Mode.EXCLUSIVE, 1);
      proxyRefuses = true;
      for (Socket socket : sockets) socket.close();
      Thread.sleep(3400);
      proxyRefuses = false;
      Thread.sleep(1500);
      txn.validate();
    }
  }

  void rareTransactionsLeaveANodeThatIsCutOffAndRefusesThemAtOnce() throws Exception {
    try (Client both = new Client(List.of(System.getenv("CUT_OFF_NODE"), address))) {
      Txn refused = both.begin(PATIENT);
      assert kindOf(() -> refused.lock(table, Mode.EXCLUSIVE, 1)) == Kind.UNAVAILABLE;
      assert kindOf(Executors.callable(refused::close)) == Kind.UNAVAILABLE;
      Thread.sleep(4000);
      try (Txn txn = both.begin(PATIENT)) {
        txn.lock(table, Mode.EXCLUSIVE, 1);
      }
    }
  }

  void transactionsLeaveANodeThatIsCutOffBehindABalancer() throws Exception {
    var node = new AtomicReference<>(System.getenv("CUT_OFF_NODE"));
    try (Client balanced = new Client(List.of(proxy(new CopyOnWriteArrayList<>(), node::get)))) {
      assert kindOf(() -> balanced.begin(PATIENT).lock(table, Mode.EXCLUSIVE, 1)) == Kind.UNAVAILABLE;
      node.set(address);
      balanced.run(PATIENT.deadline(Duration.ofSeconds(20)), txn -> txn.lock(table, Mode.EXCLUSIVE, 1));
    }
  }

  void aTransactionThatHasTakenNoKeysLeavesANodeThatIsCutOff() throws Exception {
    try (Client stranded = new Client(List.of(System.getenv("GRANTING_CUT_OFF_NODE")))) {
      Txn txn = stranded.begin(PATIENT);
      assert kindOf(() -> {
        for (int i = 0; i < 200; i++, Thread.sleep(100)) txn.lock(table, Mode.EXCLUSIVE);
        return null;
      }) == Kind.ABORTED;
    }
  }

  void aTransactionLivesOnThoughItsNodeHadNoRoomToBeginIt() throws Exception {
    try (Client crowded = new Client(List.of(System.getenv("CROWDED_NODE"))); Txn left = crowded.begin(PATIENT); Txn txn = crowded.begin(PATIENT)) {
      assert kindOf(() -> left.lock(table, Mode.EXCLUSIVE, 1)) == Kind.LIMIT;
      assert kindOf(() -> txn.lock(table, Mode.EXCLUSIVE, 1)) == Kind.LIMIT;
      txn.lock(table, Mode.EXCLUSIVE, 1);
    }
  }

  void aTransactionWithoutACallEndsWithItsReleaseOrItsClient() throws Exception {
    Txn released = client.begin(PATIENT), left = client.begin(PATIENT);
    released.close();
    assert !released.trusted() && kindOf(() -> released.lock(table, Mode.SHARED, 1)) == Kind.INVALID;
    client.close();
    assert kindOf(() -> left.lock(table, Mode.SHARED, 1)) == Kind.ABORTED;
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

  /** The Go test makes all connections go silent, new ones too, once this has printed its line. */
  void aFailedReleaseSaysWhetherTheLocksWereStillTrusted() throws Exception {
    Exception late = thrownBy(() -> client.run(PATIENT, outer -> {
      outer.lock(table, Mode.EXCLUSIVE, 1);
      while (!outer.trusted()) Thread.sleep(10);
      Exception prompt = thrownBy(() -> client.run(PATIENT, inner -> {
        System.out.println("away");
        while (outer.trusted()) Thread.sleep(10);
        return kindOf(() -> inner.lock(table, Mode.EXCLUSIVE, 1));
      }));
      assert prompt instanceof ReleaseException e && !e.aborted() : prompt;
      return null;
    }));
    assert late instanceof ReleaseException e && e.aborted() : late;
  }

  void aSuspensionEndsTrustAtOnce() throws Exception {
    var wallMs = Class.forName("rowlock.Clock").getDeclaredField("wallMs");
    var stream = Txn.class.getDeclaredField("stream");
    wallMs.setAccessible(true);
    stream.setAccessible(true);
    try (Txn txn = client.begin(PATIENT)) {
      txn.lock(table, Mode.EXCLUSIVE, 1);
      while (!txn.trusted()) Thread.sleep(10);
      synchronized (stream.get(txn)) { // no renewal comes between the two
        wallMs.set(null, (LongSupplier) () -> System.currentTimeMillis() + 60_000);
        assert !txn.trusted();
      }
      while (!txn.trusted()) Thread.sleep(10);
    }
  }

  void aTransactionOutlivesTheGrpcRequestInWhichItBegan() throws Exception {
    try (Client fresh = new Client(List.of(address)); var request = Context.current().withCancellation(); Txn txn = request.call(() -> fresh.begin(PATIENT))) {
      request.cancel(null);
      txn.lock(table, Mode.EXCLUSIVE, 1);
    }
  }

  void runDoesNotCallItsFunctionAgainAfterItsDeadline() throws Exception {
    Exception retryable = thrownBy(() -> new Client(List.of(deadAddress())).begin(PATIENT).lock(table, Mode.SHARED, 1));
    var late = new AtomicInteger();
    for (int i = 0; i < 5; i++) {
      long end = System.nanoTime() + 300_000_000;
      assert kindOf(() -> client.run(PATIENT.deadline(Duration.ofMillis(300)), txn -> {
        if (System.nanoTime() - end > 0) late.incrementAndGet();
        throw retryable;
      })) == Kind.TIMEOUT;
    }
    assert late.get() < 3 : late; // a deadline can pass just as the function is called
  }

  void runPassesOverAnAddressWhoseDialFailsAtOnce() throws Exception {
    for (int i = 0; i < 4 * Runtime.getRuntime().availableProcessors() && i < 16; i++) { // so that a dial can overtake its caller
      Thread hog = new Thread(() -> {
        while (true) Thread.yield();
      });
      hog.setDaemon(true);
      hog.start();
    }
    List<String> addresses = List.of(deadAddress(), address);
    for (int i = 0; i < 300; i++) {
      try (Client fresh = new Client(addresses)) {
        assert fresh.run(PATIENT, txn -> txn.lock(table, Mode.EXCLUSIVE, 1)).fence() > 0;
      }
    }
  }

  /** Returns another address of the node, and adds the sockets of its connections to the list. */
  private String proxy(List<Socket> sockets) throws IOException {
    return proxy(sockets, this::address);
  }

  private static String proxy(List<Socket> sockets, Supplier<String> target) throws IOException {
    var listener = new ServerSocket(0, 0, InetAddress.getByName("127.0.0.1"));
    inBackground(() -> {
      while (true) {
        Socket outer = listener.accept();
        String[] node = target.get().split(":");
        Socket inner = new Socket(node[0], Integer.parseInt(node[1]));
        sockets.addAll(List.of(outer, inner));
        if (proxyRefuses) outer.close();
        inBackground(() -> outer.getInputStream().transferTo(inner.getOutputStream()));
        inBackground(() -> inner.getInputStream().transferTo(outer.getOutputStream()));
      }
    });
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private static void inBackground(Callable<?> work) {
    Thread thread = new Thread(new FutureTask<>(work));
    thread.setDaemon(true);
    thread.start();
  }

  /** The socket is bound and does not listen, so nothing else can take its port. */
  private static String deadAddress() throws IOException {
    if (!DEAD.isBound()) DEAD.bind(new InetSocketAddress("127.0.0.1", 0));
    return "127.0.0.1:" + DEAD.getLocalPort();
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
