import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import rowlock.Client;
import rowlock.Mode;
import rowlock.Options;
import rowlock.RowlockException;
import rowlock.Tls;

/** Prints a fence that it got within a minute, and before that why each attempt failed. Usage: java LockOnce HOST:PORT [CERTS] */
final class LockOnce {
  public static void main(String[] args) throws Exception {
    try (Client client = new Client(List.of(args[0]), args.length > 1 ? Tls.fromFolder(Path.of(args[1])) : null)) {
      client.run(Options.DEFAULT.lease(Duration.ofMinutes(1)).deadline(Duration.ofMinutes(1)), txn -> {
        try {
          System.out.println("fence " + txn.lock(1, Mode.SHARED, 1).fence());
          return null;
        } catch (RowlockException e) {
          System.out.println(e.getMessage());
          throw e;
        }
      });
    }
  }
}
