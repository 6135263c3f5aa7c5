import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import rowlock.Client;
import rowlock.Mode;
import rowlock.ReleaseException;
import rowlock.RowlockException;
import rowlock.Tls;
import rowlock.Txn;

/**
 * Locks pairs of a few accounts in any order until its input ends, and says for how long it relied on each lock.
 * Usage: ROWLOCK_CERTS=FOLDER java Transfers TABLE HOST:PORT...
 */
final class Transfers {
  public static void main(String[] args) throws Exception {
    var threads = Executors.newCachedThreadPool();
    try (Client client = new Client(List.of(args).subList(1, args.length), Tls.fromFolder(Path.of(System.getenv("ROWLOCK_CERTS"))))) {
      Future<byte[]> input = threads.submit(System.in::readAllBytes);
      Callable<Void> teller = () -> {
        while (!input.isDone()) transfer(client, Long.parseLong(args[0]));
        return null;
      };
      for (Future<Void> done : threads.invokeAll(Collections.nCopies(3, teller))) done.get();
    } finally {
      threads.shutdown();
    }
  }

  private static void transfer(Client client, long table) throws InterruptedException {
    long[] accounts = ThreadLocalRandom.current().longs(0, 8).distinct().limit(2).toArray();
    try {
      System.out.println(client.<String, RuntimeException>run(txn -> attempt(txn, table, accounts)));
    } catch (ReleaseException e) {
      System.out.println("unconfirmed");
    }
  }

  private static String attempt(Txn txn, long table, long[] accounts) throws InterruptedException {
    try {
      String[] held = new String[accounts.length];
      for (int i = 0; i < accounts.length; i++) {
        long fence = txn.lock(table, Mode.EXCLUSIVE, accounts[i]).fence();
        held[i] = "held " + accounts[i] + " " + fence + " " + System.nanoTime(); // the same clock in every process of this machine
      }
      Thread.sleep(20); // the work
      long until = System.nanoTime();
      if (txn.trusted()) List.of(held).forEach(line -> System.out.println(line + " " + until));
      txn.validate();
      return "done";
    } catch (RowlockException e) {
      System.out.println("retry " + e.kind().name().toLowerCase());
      throw e;
    }
  }
}
